/*
 * The VFS module of Samba 4.17 for shares on a roamfs mount. docs/samba.md describes it.
 *
 * smbd assumes that a call cannot be refused, and that nothing changes between two of its calls.
 * Neither holds where other sites use the same files.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include "vfs_roamfs.h"

bool is_parent_missing;

/* close_descriptor keeps errno. */
static void close_descriptor(int descriptor)
{
	int error = errno;

	close(descriptor);
	errno = error;
}

struct handle_state *get_handle_state(vfs_handle_struct *handle, files_struct *fsp)
{
	struct handle_state *state = VFS_FETCH_FSP_EXTENSION(handle, fsp);

	if (state == NULL) {
		state = VFS_ADD_FSP_EXTENSION(handle, fsp, struct handle_state, NULL);
		SMB_ASSERT(state != NULL);
		state->share_mode_descriptor = -1;
	}
	return state;
}

/* is_refusal reports whether error leaves it unknown if a name exists. */
bool is_refusal(int error)
{
	return error == EHOSTUNREACH || error == EIO || error == ENOTCONN || error == ECONNABORTED || error == ETIMEDOUT;
}

/* check_parent_lookup turns a refusal into EACCES. smbd reports each other error of a parent as "path not found". */
static void check_parent_lookup(bool has_failed, int flags, const char *name)
{
	bool is_parent = (flags & O_PATH) && ((flags & O_DIRECTORY) || ISDOT(name));

	if (has_failed && errno == ENOENT) {
		is_parent_missing = is_parent;
	} else if (has_failed && is_refusal(errno) && is_parent) {
		errno = EACCES;
	}
}

/* check_handle_identity fails with ENOENT unless attributes are those of the file of fsp. It sets errno. */
static bool check_handle_identity(const files_struct *fsp, const SMB_STRUCT_STAT *attributes)
{
	struct file_id id = vfs_file_id_from_sbuf(fsp->conn, attributes);

	if (!file_id_equal(&id, &fsp->file_id)) {
		errno = ENOENT;
		return false;
	}
	return true;
}

/* roamfs_close reports the error of an earlier call that smbd or its client library has discarded. */
static int roamfs_close(vfs_handle_struct *handle, files_struct *fsp)
{
	struct handle_state *state = VFS_FETCH_FSP_EXTENSION(handle, fsp);
	int result = SMB_VFS_NEXT_CLOSE(handle, fsp);

	if (state != NULL && state->share_mode_descriptor >= 0) {
		close_descriptor(state->share_mode_descriptor);
		state->share_mode_descriptor = -1;
	}
	if (state == NULL || state->close_error == 0) {
		return result;
	}
	errno = state->close_error;
	state->close_error = 0;
	return -1;
}

static int roamfs_openat(vfs_handle_struct *handle, const files_struct *dirfsp, const struct smb_filename *name, files_struct *fsp,
			 const struct vfs_open_how *how)
{
	int descriptor = fsp->fsp_flags.is_pathref ? take_entry_descriptor(dirfsp, name->base_name) : -1;
	int flags = how->flags | (fsp->fsp_flags.is_pathref ? O_PATH : 0);
	SMB_STRUCT_STAT attributes;

	if (descriptor >= 0) {
		fsp->fsp_flags.have_proc_fds = fsp->conn->have_proc_fds;
		return descriptor;
	}
	if (dirfsp != handle->conn->cwd_fsp || refresh_share_root(handle, name->base_name)) {
		descriptor = SMB_VFS_NEXT_OPENAT(handle, dirfsp, name, fsp, how);
	}
	check_connection(descriptor < 0);
	check_listing(descriptor < 0, name->base_name);
	check_parent_lookup(descriptor < 0, flags, name->base_name);
	/* To restart a listing, smbd opens the directory of a client's handle again by its path, which may name another by now. */
	if (descriptor >= 0 && fsp->fsp_flags.is_fsa &&
	    (sys_fstat(descriptor, &attributes, false) != 0 || !check_handle_identity(fsp, &attributes))) {
		close_descriptor(descriptor);
		return -1;
	}
	if (descriptor < 0 || (flags & (O_PATH | O_DIRECTORY))) {
		return descriptor;
	}
	/* smbd's own lock query reserves nothing, and it takes a refused one for "unlocked". */
	if (ioctl(descriptor, ROAMFS_SET_LOCK_OPTIONS, LOCK_OPTION_MANDATORY) != 0 &&
	    (sys_fstat(descriptor, &attributes, false) != 0 || S_ISREG(attributes.st_ex_mode))) {
		DBG_ERR("%s is not on a roamfs mount that has mandatory locks\n", fsp_str_dbg(fsp));
		close(descriptor);
		errno = ENOTSUP;
		return -1;
	}
	return descriptor;
}

/* keep_valid hides that a file has lost its last name since its lookup. smbd takes a link count of 0 for a missing file. */
void keep_valid(SMB_STRUCT_STAT *attributes)
{
	attributes->st_ex_nlink = MAX(attributes->st_ex_nlink, 1);
}

static int roamfs_stat(vfs_handle_struct *handle, struct smb_filename *name)
{
	int result = refresh_share_root(handle, name->base_name) ? SMB_VFS_NEXT_STAT(handle, name) : -1;

	check_connection(result != 0);
	check_listing(result != 0, name->base_name);
	/* After a failed restart of its listing, a client's handle has only its path. */
	if (result == 0 && name->fsp != NULL && name->fsp->fsp_flags.is_fsa && name->fsp->fsp_name == name &&
	    !check_handle_identity(name->fsp, &name->st)) {
		result = -1;
	}
	if (result == 0) {
		keep_valid(&name->st);
	} else {
		SET_STAT_INVALID(name->st); /* roamfs_renameat relies on this. */
	}
	return result;
}

static int roamfs_lstat(vfs_handle_struct *handle, struct smb_filename *name)
{
	return refresh_share_root(handle, name->base_name) ? SMB_VFS_NEXT_LSTAT(handle, name) : -1;
}

/* update_write_time corrects smbd's record of an open file, from which it answers queries after its fstat. */
static void update_write_time(files_struct *fsp, struct timespec write_time)
{
	struct timespec recorded;

	get_file_infos(fsp->file_id, 0, NULL, &recorded);
	if (!is_omit_timespec(&recorded) && full_timespec_to_nt_time(&recorded) != full_timespec_to_nt_time(&write_time)) {
		set_write_time(fsp->file_id, write_time);
	}
}

/* defer_close_error has the close of fsp report errno, which it keeps. smbd skips a deletion after a failed fstat, and reports success. */
static void defer_close_error(vfs_handle_struct *handle, files_struct *fsp)
{
	int error = errno;

	if (error == ENOENT || error == ESTALE) { /* The file has been deleted. */
		return;
	}
	get_handle_state(handle, fsp)->close_error = error;
	if (fsp->dptr != NULL) { /* smbd would close the descriptor with the listing, and not call roamfs_close. */
		int descriptor = dup(fsp_get_pathref_fd(fsp));

		dptr_CloseDir(fsp);
		fsp_set_fd(fsp, descriptor);
	}
	errno = error;
}

static int roamfs_fstat(vfs_handle_struct *handle, files_struct *fsp, SMB_STRUCT_STAT *attributes)
{
	int result = SMB_VFS_NEXT_FSTAT(handle, fsp, attributes);

	if (result == 0) {
		keep_valid(attributes);
		/* During an open, smbd calls this for each symbolic link that it follows. */
		if (S_ISLNK(attributes->st_ex_mode) && !fsp->fsp_flags.is_fsa && get_handle_state(handle, fsp)->link_inode == 0) {
			get_handle_state(handle, fsp)->link_inode = attributes->st_ex_ino;
		}
		if (fsp->fsp_flags.is_fsa && !fsp->fsp_flags.closing) {
			update_write_time(fsp, attributes->st_ex_mtime);
		}
		return 0;
	}
	if (fsp->fsp_flags.closing) {
		defer_close_error(handle, fsp);
		if (fsp->fsp_flags.fstat_before_close) { /* After a failure, smbd would leave the descriptor open, and panic. */
			keep_valid(attributes);
			return 0;
		}
		return result;
	}
	check_listing(true, fsp->fsp_name->base_name);
	check_parent_lookup(true, fcntl(fsp_get_pathref_fd(fsp), F_GETFL), fsp->fsp_name->base_name);
	return result;
}

static int roamfs_readlinkat(vfs_handle_struct *handle, const files_struct *dirfsp, const struct smb_filename *name, char *target, size_t size)
{
	int result = SMB_VFS_NEXT_READLINKAT(handle, dirfsp, name, target, size);

	check_listing(result < 0, name->base_name);
	return result;
}

static struct smb_filename *roamfs_realpath(vfs_handle_struct *handle, TALLOC_CTX *context, const struct smb_filename *name)
{
	struct smb_filename *result = refresh_share_root(handle, name->base_name) ? SMB_VFS_NEXT_REALPATH(handle, context, name) : NULL;

	if (result == NULL && (errno == ENOENT || errno == ENOTCONN)) {
		check_working_directory();
	}
	check_listing(result == NULL, name->base_name);
	return result;
}

/*
 * should_refuse_xattrs reports whether fsp is a directory whose extended attributes would wait for a heal, and sets errno.
 * smbd reads those of ".." and of each opened directory, and uses defaults after a refusal.
 */
static bool should_refuse_xattrs(const files_struct *fsp)
{
	int descriptor;
	bool would_wait;

	if (!S_ISDIR(fsp->fsp_name->st.st_ex_mode) || is_required_by_listing(fsp->fsp_name->base_name) ||
	    (descriptor = open_for_ioctl(fsp_get_pathref_fd(fsp), ".", 0)) < 0) { /* With O_DIRECTORY, the open itself would wait. */
		return false;
	}
	would_wait = ioctl(descriptor, ROAMFS_TEST_XATTRS, 0UL) != 0 && errno == EHOSTUNREACH;
	close_descriptor(descriptor);
	return would_wait;
}

static ssize_t roamfs_flistxattr(vfs_handle_struct *handle, files_struct *fsp, char *names, size_t size)
{
	return should_refuse_xattrs(fsp) ? -1 : SMB_VFS_NEXT_FLISTXATTR(handle, fsp, names, size);
}

static ssize_t roamfs_fgetxattr(vfs_handle_struct *handle, files_struct *fsp, const char *name, void *value, size_t size)
{
	ssize_t result;

	if (strcmp(name, SAMBA_XATTR_DOS_ATTRIB) == 0 && should_refuse_xattrs(fsp)) {
		return -1;
	}
	result = SMB_VFS_NEXT_FGETXATTR(handle, fsp, name, value, size);
	check_listing(result < 0, fsp->fsp_name->base_name);
	return result;
}

/* end_requirement takes the result of require_child, and keeps errno. */
static void end_requirement(int descriptor)
{
	int error = errno;

	ioctl(descriptor, ROAMFS_REQUIRE_CHILD, 0UL); /* The mount learns of the close only later. */
	close(descriptor);
	errno = error;
}

/* get_opened_inode returns the inode that the name of fsp had at its open. */
static unsigned long get_opened_inode(vfs_handle_struct *handle, files_struct *fsp)
{
	unsigned long link_inode = get_handle_state(handle, fsp)->link_inode;

	return link_inode != 0 ? link_inode : fsp->file_id.inode;
}

/* split_inode is the opened inode of the handle whose path smbd has split last. A rename within a directory passes no handle. */
static unsigned long split_inode;

static NTSTATUS roamfs_parent_pathname(vfs_handle_struct *handle, TALLOC_CTX *context, const struct smb_filename *path, struct smb_filename **parent,
				       struct smb_filename **name)
{
	if (path->fsp != NULL && path->fsp->fsp_flags.is_fsa) {
		split_inode = get_opened_inode(handle, path->fsp);
	}
	return SMB_VFS_NEXT_PARENT_PATHNAME(handle, context, path, parent, name);
}

/* get_deleted_inode returns the inode that name must have, or 0 for any. No handle can request the deletion of a symbolic link. */
static unsigned long get_deleted_inode(const struct smb_filename *name)
{
	if (name->fsp == NULL || !name->fsp->fsp_flags.is_fsa) {
		return VALID_STAT(name->st) ? name->st.st_ex_ino : 0;
	}
	return name->fsp->file_id.inode;
}

/* open_for_ioctl is a read-only openat. A user may change a directory, or delete a file, without the right to read it. */
int open_for_ioctl(int directory, const char *path, int flags)
{
	int descriptor = openat(directory, path, O_RDONLY | flags), error = errno;

	if (descriptor < 0 && error == EACCES) {
		become_root();
		descriptor = openat(directory, path, O_RDONLY | flags);
		error = errno;
		unbecome_root();
	}
	errno = error;
	return descriptor;
}

/*
 * require_child has the rename or removal of a name in directory fail unless it still names inode.
 * It returns a descriptor for end_requirement, or -1.
 */
static int require_child(files_struct *directory, unsigned long inode)
{
	int descriptor = open_for_ioctl(fsp_get_pathref_fd(directory), ".", O_DIRECTORY);

	if (descriptor >= 0 && ioctl(descriptor, ROAMFS_REQUIRE_CHILD, inode) != 0) {
		end_requirement(descriptor);
		return -1;
	}
	return descriptor;
}

/* roamfs_renameat replaces a target only if smbd has found one, and has thus checked that the client allows that. */
static int roamfs_renameat(vfs_handle_struct *handle, files_struct *source_directory, const struct smb_filename *source,
			   files_struct *target_directory, const struct smb_filename *target)
{
	int requirement = require_child(source_directory, split_inode), result;

	if (requirement < 0) {
		return -1;
	}
	result = renameat2(fsp_get_pathref_fd(source_directory), source->base_name, fsp_get_pathref_fd(target_directory), target->base_name,
			   VALID_STAT(target->st) ? 0 : RENAME_NOREPLACE);
	end_requirement(requirement);
	return result;
}

static int roamfs_unlinkat(vfs_handle_struct *handle, files_struct *directory, const struct smb_filename *name, int flags)
{
	int requirement = require_child(directory, get_deleted_inode(name)), result;

	if (requirement < 0) {
		return -1;
	}
	result = SMB_VFS_NEXT_UNLINKAT(handle, directory, name, flags);
	end_requirement(requirement);
	return result;
}

/* get_descriptor_path sets path to a name of the file of fsp that no rename changes. If fsp has no descriptor, it sets errno. */
bool get_descriptor_path(const files_struct *fsp, char path[PATH_MAX])
{
	if (fsp == NULL || fsp_get_pathref_fd(fsp) < 0 || sys_proc_fd_path(fsp_get_pathref_fd(fsp), path, PATH_MAX) == NULL) {
		errno = ENOENT;
		return false;
	}
	return true;
}

/* roamfs_linkat links the file that smbd has open, whichever file has the name source by now. */
static int roamfs_linkat(vfs_handle_struct *handle, files_struct *source_directory, const struct smb_filename *source,
			 files_struct *target_directory, const struct smb_filename *target, int flags)
{
	char path[PATH_MAX];

	if (!get_descriptor_path(source->fsp, path)) {
		return -1;
	}
	return linkat(AT_FDCWD, path, fsp_get_pathref_fd(target_directory), target->base_name, AT_SYMLINK_FOLLOW);
}

/* roamfs_ftruncate reports each failure. smbd would write a zero at length - 1 instead, where another site can have written by then. */
static int roamfs_ftruncate(vfs_handle_struct *handle, files_struct *fsp, off_t length)
{
	if (!acquire_share_mode(handle, fsp)) {
		errno = EACCES; /* end_open reports the cause. */
		return -1;
	}
	if (ftruncate(fsp_get_io_fd(fsp), length) != 0) {
		return -1;
	}
	vfs_stat_fsp(fsp); /* This only refreshes smbd's copy of the attributes. */
	return 0;
}

/* roamfs_fntimes sets only the given times. smbd would also write back its copy of the other, and so undo another site's change. */
static int roamfs_fntimes(vfs_handle_struct *handle, files_struct *fsp, struct smb_file_time *times)
{
	const struct timespec omitted = {.tv_nsec = UTIME_OMIT};
	const struct timespec values[] = {is_omit_timespec(&times->atime) ? omitted : times->atime,
					  is_omit_timespec(&times->mtime) ? omitted : times->mtime};
	char path[PATH_MAX];
	NTSTATUS status;

	if (!is_omit_timespec(&times->create_time) && !NT_STATUS_IS_OK(status = set_create_timespec_ea(fsp, times->create_time))) {
		errno = map_errno_from_nt_status(status);
		return -1;
	}
	return get_descriptor_path(fsp, path) ? utimensat(AT_FDCWD, path, values, 0) : -1;
}

/* is_opened_by_link reports whether the name of fsp, which may be NULL, was that of a symbolic link at its open. */
static bool is_opened_by_link(vfs_handle_struct *handle, files_struct *fsp)
{
	struct handle_state *state = fsp != NULL ? VFS_FETCH_FSP_EXTENSION(handle, fsp) : NULL;

	return state != NULL && state->link_inode != 0;
}

/*
 * roamfs_create_file reports the file's own write time. smbd keeps the one from its clients' first open or last write.
 *
 * It grants no DELETE access through a symbolic link. smbd records a pending deletion for the target and the path, and calls no module
 * for that. If the requesting process were killed, another handle would perform it, on the target if that has the path by then.
 */
static NTSTATUS roamfs_create_file(vfs_handle_struct *handle, struct smb_request *request, files_struct *directory, struct smb_filename *name,
				   uint32_t access, uint32_t sharing, uint32_t disposition, uint32_t options, uint32_t attributes, uint32_t oplock,
				   const struct smb2_lease *lease, uint64_t allocation_size, uint32_t private_flags, struct security_descriptor *security,
				   struct ea_list *extended_attributes, files_struct **result, int *action, const struct smb2_create_blobs *input_blobs,
				   struct smb2_create_blobs *output_blobs)
{
	bool requests_deletion = (access & (SEC_STD_DELETE | SEC_GENERIC_ALL)) || (options & FILE_DELETE_ON_CLOSE);
	struct pending_open pending;
	NTSTATUS status;

	if (requests_deletion && is_opened_by_link(handle, name->fsp)) {
		return NT_STATUS_ACCESS_DENIED;
	}
	/* To change the size through a handle without write access, smbd would reopen that handle, and close its descriptor. */
	if (name->fsp != NULL && name->fsp->fsp_flags.is_fsa && access == SEC_FILE_WRITE_DATA) {
		return NT_STATUS_ACCESS_DENIED;
	}
	begin_open(&pending, sharing);
	status = SMB_VFS_NEXT_CREATE_FILE(handle, request, directory, name, access, sharing, disposition, options, attributes, oplock, lease,
					  allocation_size, private_flags, security, extended_attributes, result, action, input_blobs, output_blobs);
	/* The link can be newer than smbd's lookup of name, and MAXIMUM_ALLOWED includes DELETE. */
	if (NT_STATUS_IS_OK(status) && is_opened_by_link(handle, *result)) {
		(*result)->access_mask &= ~SEC_STD_DELETE;
		(*result)->fsp_flags.initial_delete_on_close = false;
		if (requests_deletion) {
			close_file_free(request, result, ERROR_CLOSE);
			status = NT_STATUS_ACCESS_DENIED;
		}
	}
	status = end_open(handle, request, status, result);
	if (NT_STATUS_IS_OK(status) && (*result)->fake_file_handle == NULL && !NT_STATUS_IS_OK(status = vfs_stat_fsp(*result))) {
		close_file_free(request, result, ERROR_CLOSE);
	}
	return status;
}

static struct vfs_fn_pointers roamfs_functions = {
	.fdopendir_fn = roamfs_fdopendir,
	.connect_fn = roamfs_connect,
	.close_fn = roamfs_close,
	.readdir_fn = roamfs_readdir,
	.rewind_dir_fn = roamfs_rewinddir,
	.closedir_fn = roamfs_closedir,
	.openat_fn = roamfs_openat,
	.stat_fn = roamfs_stat,
	.lstat_fn = roamfs_lstat,
	.fstat_fn = roamfs_fstat,
	.chdir_fn = roamfs_chdir,
	.readlinkat_fn = roamfs_readlinkat,
	.realpath_fn = roamfs_realpath,
	.flistxattr_fn = roamfs_flistxattr,
	.fgetxattr_fn = roamfs_fgetxattr,
	.parent_pathname_fn = roamfs_parent_pathname,
	.renameat_fn = roamfs_renameat,
	.unlinkat_fn = roamfs_unlinkat,
	.linkat_fn = roamfs_linkat,
	.fntimes_fn = roamfs_fntimes,
	.ftruncate_fn = roamfs_ftruncate,
	.offload_write_send_fn = roamfs_offload_write_send,
	.offload_write_recv_fn = roamfs_offload_write_recv,
	.create_file_fn = roamfs_create_file,
	.brl_lock_windows_fn = roamfs_lock_range,
	.brl_unlock_windows_fn = roamfs_unlock_range,
	.lock_fn = roamfs_lock,
};

NTSTATUS samba_init_module(TALLOC_CTX *context);

NTSTATUS samba_init_module(TALLOC_CTX *context)
{
	return smb_register_vfs(SMB_VFS_INTERFACE_VERSION, "roamfs", &roamfs_functions);
}
