/*
 * Server-side copies. smbd would use copy_file_range, which reads through the page cache, and so past mandatory locks.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include "vfs_roamfs.h"

#include "lib/util/tevent_ntstatus.h"
#include "librpc/gen_ndr/smbXsrv.h"
#include "modules/offload_token.h"

/* match_token returns fsp if token is its resume key, or NULL. */
static files_struct *match_token(files_struct *fsp, void *token)
{
	DATA_BLOB key;
	bool is_equal;

	if (fsp->op == NULL || !NT_STATUS_IS_OK(vfs_offload_token_create_blob(talloc_tos(), fsp, FSCTL_SRV_REQUEST_RESUME_KEY, &key))) {
		return NULL;
	}
	is_equal = data_blob_cmp(&key, token) == 0;
	data_blob_free(&key);
	return is_equal ? fsp : NULL;
}

static bool has_lock_conflict(files_struct *fsp, off_t offset, off_t length, enum brl_type type)
{
	struct lock_struct lock;

	init_strict_lock_struct(fsp, fsp->op->global->open_persistent_id, offset, length, type, lp_posix_cifsu_locktype(fsp), &lock);
	return !SMB_VFS_STRICT_LOCK_CHECK(fsp->conn, fsp, &lock);
}

/* copy_chunk allocates its buffer in context. smbd has limited length to 1 MiB. */
static NTSTATUS copy_chunk(TALLOC_CTX *context, files_struct *source, off_t source_offset, files_struct *target, off_t target_offset, off_t length)
{
	void *buffer;
	ssize_t count;

	if (MIN(source_offset, target_offset) < 0 || MAX(source_offset, target_offset) > INT64_MAX - length) {
		return NT_STATUS_INVALID_PARAMETER;
	}
	if (has_lock_conflict(source, source_offset, length, READ_LOCK) || has_lock_conflict(target, target_offset, length, WRITE_LOCK)) {
		return NT_STATUS_FILE_LOCK_CONFLICT;
	}
	if ((buffer = talloc_size(context, length)) == NULL) {
		return NT_STATUS_NO_MEMORY;
	}
	if ((count = SMB_VFS_PREAD(source, buffer, length, source_offset)) != length) {
		return count < 0 ? map_nt_error_from_unix(errno) : NT_STATUS_INVALID_VIEW_SIZE;
	}
	if ((count = SMB_VFS_PWRITE(target, buffer, length, target_offset)) != length) {
		return count < 0 ? map_nt_error_from_unix(errno) : NT_STATUS_IO_DEVICE_ERROR;
	}
	return NT_STATUS_OK;
}

struct tevent_req *roamfs_offload_write_send(vfs_handle_struct *handle, TALLOC_CTX *context, struct tevent_context *events, uint32_t control_code,
					     DATA_BLOB *token, off_t source_offset, files_struct *target, off_t target_offset, off_t length)
{
	off_t *copied_length;
	struct tevent_req *request = tevent_req_create(context, &copied_length, off_t);
	files_struct *source;
	NTSTATUS status;

	if (request == NULL) {
		return NULL;
	}
	if (control_code != FSCTL_SRV_COPYCHUNK && control_code != FSCTL_SRV_COPYCHUNK_WRITE) {
		status = NT_STATUS_NOT_SUPPORTED;
	} else if (length == 0) {
		status = NT_STATUS_OK;
	} else if ((source = files_forall(handle->conn->sconn, match_token, token)) == NULL) {
		status = NT_STATUS_OBJECT_NAME_NOT_FOUND;
	} else if (NT_STATUS_IS_OK(status = vfs_offload_token_check_handles(control_code, source, target))) {
		status = copy_chunk(copied_length, source, source_offset, target, target_offset, length);
	}
	if (!tevent_req_nterror(request, status)) {
		*copied_length = length;
		tevent_req_done(request);
	}
	return tevent_req_post(request, events);
}

NTSTATUS roamfs_offload_write_recv(vfs_handle_struct *handle, struct tevent_req *request, off_t *copied_length)
{
	*copied_length = *tevent_req_data(request, off_t);
	return tevent_req_simple_recv_ntstatus(request);
}
