/*
 * Share modes. smbd compares only those of its own clients, so the module also gives each to the mount.
 * smbd's hook for that follows the truncation, and omits the handles without access to data.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include "vfs_roamfs.h"

/* These are the values of state.AccessSet and of deniedAccessShift in the mount. */
#define ACCESS_DELETE 1UL
#define ACCESS_READ 2UL
#define ACCESS_WRITE 4UL
#define DENIED_ACCESS_SHIFT 8

/* current_open is the innermost open in progress, or NULL. */
static struct pending_open *current_open;

/* encode_share_mode returns the argument of ROAMFS_SET_SHARE_MODE. It is 0 for a handle that only uses attributes, which denies nothing. */
static unsigned long encode_share_mode(uint32_t access, uint32_t sharing)
{
	unsigned long used = (access & SEC_STD_DELETE ? ACCESS_DELETE : 0) | (access & (SEC_FILE_READ_DATA | SEC_FILE_EXECUTE) ? ACCESS_READ : 0) |
			     (access & (SEC_FILE_WRITE_DATA | SEC_FILE_APPEND_DATA) ? ACCESS_WRITE : 0);
	unsigned long denied = (sharing & FILE_SHARE_DELETE ? 0 : ACCESS_DELETE) | (sharing & FILE_SHARE_READ ? 0 : ACCESS_READ) |
			       (sharing & FILE_SHARE_WRITE ? 0 : ACCESS_WRITE);

	return used == 0 ? 0 : used | denied << DENIED_ACCESS_SHIFT;
}

/* get_share_mode_descriptor returns a descriptor that lasts as long as fsp and accepts an ioctl, or -1. */
static int get_share_mode_descriptor(vfs_handle_struct *handle, files_struct *fsp)
{
	struct handle_state *state = get_handle_state(handle, fsp);
	char path[PATH_MAX];

	if (!fsp->fsp_flags.is_pathref) {
		return fsp_get_io_fd(fsp);
	}
	state->share_mode_descriptor = get_descriptor_path(fsp, path) ? open_for_ioctl(AT_FDCWD, path, 0) : -1;
	return state->share_mode_descriptor;
}

static NTSTATUS set_mount_share_mode(vfs_handle_struct *handle, files_struct *fsp, uint32_t sharing)
{
	unsigned long mode = encode_share_mode(fsp->access_mask, sharing);
	static bool has_warned;
	int descriptor;

	if (mode == 0 || fsp->fake_file_handle != NULL || !S_ISREG(fsp->fsp_name->st.st_ex_mode)) {
		return NT_STATUS_OK;
	}
	descriptor = get_share_mode_descriptor(handle, fsp);
	if (descriptor < 0 && errno == EACCES) { /* With root squash, a user may delete a file that smbd cannot open. smbd's own share mode remains. */
		return NT_STATUS_OK;
	}
	if (descriptor >= 0 && ioctl(descriptor, ROAMFS_SET_SHARE_MODE, mode) == 0) {
		return NT_STATUS_OK;
	}
	switch (errno) {
	case EAGAIN:
		return NT_STATUS_SHARING_VIOLATION;
	case ENOLCK:
		return NT_STATUS_TOO_MANY_OPENED_FILES;
	case ENOENT:
	case ESTALE: /* The file has been deleted since its lookup. */
		return NT_STATUS_OBJECT_NAME_NOT_FOUND;
	case ENOTTY:
		if (!has_warned) {
			has_warned = true;
			DBG_ERR("share modes hold only at this server until the mount of %s is upgraded\n", handle->conn->connectpath);
		}
		return NT_STATUS_OK;
	default:
		return map_nt_error_from_unix(errno);
	}
}

/* begin_open precedes smbd's open with the share mode sharing. end_open must follow. */
void begin_open(struct pending_open *pending, uint32_t sharing)
{
	*pending = (struct pending_open){.outer = current_open, .sharing = sharing, .status = NT_STATUS_OK};
	current_open = pending;
}

/* acquire_share_mode precedes the first effect of the open of fsp, if that is in progress. It returns whether the open may continue. */
bool acquire_share_mode(vfs_handle_struct *handle, files_struct *fsp)
{
	if (current_open == NULL) {
		return true;
	}
	if (!current_open->is_attempted) {
		current_open->is_attempted = true;
		current_open->status = set_mount_share_mode(handle, fsp, current_open->sharing);
	}
	return NT_STATUS_IS_OK(current_open->status);
}

/* end_open takes the status and the handle of smbd's open, and returns the status for the client. It closes a handle that is denied. */
NTSTATUS end_open(vfs_handle_struct *handle, struct smb_request *request, NTSTATUS status, files_struct **result)
{
	struct pending_open *pending = current_open;

	if (NT_STATUS_IS_OK(status) && !acquire_share_mode(handle, *result)) {
		(*result)->fsp_flags.initial_delete_on_close = false;
		close_file_free(request, result, ERROR_CLOSE);
	}
	current_open = pending->outer;
	return NT_STATUS_IS_OK(pending->status) ? status : pending->status;
}
