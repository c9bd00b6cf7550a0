/*
 * The VFS module of Samba 4.17 for shares on a roamfs mount. docs/samba.md describes it.
 *
 * smbd assumes that a call cannot be refused, and that nothing changes between two of its calls.
 * Neither holds where other sites use the same files.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include "includes.h"
#include "smbd/smbd.h"
#include "system/filesys.h"
#include "lib/global_contexts.h"

#include <sys/ioctl.h>

/* ioctl.go and lockoptions.go in internal/mount/fusefs have the same numbers. */
#define ROAMFS_SET_LOCK_OPTIONS _IO('R', 0xf1)
#define ROAMFS_REQUIRE_CHILD _IO('R', 0xf2)
#define LOCK_OPTION_MANDATORY 1UL
#define LOCK_OPTION_EXCLUSIVE 2UL

/* The number of entries that are tested before a listing starts. More would delay its first response. */
#define MAX_TESTED_ENTRY_COUNT 1024

/* is_listing is true from the first directory read of an SMB request until smbd has finished that request. */
static bool is_listing;
/* is_locking_exclusively is true while smbd takes an exclusive lock. */
static bool is_locking_exclusively;

/* is_refusal reports whether error leaves it unknown if a name exists. */
static bool is_refusal(int error)
{
	return error == EHOSTUNREACH || error == EIO || error == ENOTCONN || error == ECONNABORTED || error == ETIMEDOUT;
}

static void end_listing(struct tevent_context *events, struct tevent_immediate *event, void *unused)
{
	is_listing = false;
	TALLOC_FREE(event);
}

static void begin_listing(void)
{
	struct tevent_immediate *event;

	if (is_listing) {
		return;
	}
	event = tevent_create_immediate(NULL);
	SMB_ASSERT(event != NULL);
	tevent_schedule_immediate(event, global_event_context(), end_listing, NULL);
	is_listing = true;
}

/* check_listing ends the connection after a refusal within a listing. smbd would omit entries and report success. */
static void check_listing(bool has_failed)
{
	if (has_failed && is_listing && is_refusal(errno)) {
		DBG_ERR("closing the connection, because a listing would be incomplete: %s\n", strerror(errno));
		exit_server_cleanly("roamfs refused a part of a listing");
	}
}

/* check_parent_lookup turns a refusal into EACCES. smbd reports each other error of a parent as "path not found". */
static void check_parent_lookup(bool has_failed, int flags, const char *name)
{
	if (has_failed && is_refusal(errno) && (flags & O_PATH) && ((flags & O_DIRECTORY) || ISDOT(name))) {
		errno = EACCES;
	}
}

/* test_entry returns the refusal of the entry name of directory, or 0. */
static int test_entry(int directory, const char *name)
{
	struct stat attributes;

	return fstatat(directory, name, &attributes, 0) != 0 && is_refusal(errno) ? errno : 0;
}

/* test_listing returns the first error among the first entries of directory that match mask, or 0. */
static int test_listing(DIR *directory, const char *mask, bool is_case_sensitive)
{
	int error = 0;

	if (!ms_has_wild(mask)) {
		return test_entry(dirfd(directory), mask);
	}
	for (int count = 0; error == 0 && count < MAX_TESTED_ENTRY_COUNT; count++) {
		struct dirent *entry;

		errno = 0;
		if ((entry = readdir(directory)) == NULL) {
			error = errno;
			break;
		}
		if (!ISDOTDOT(entry->d_name) && mask_match(entry->d_name, mask, is_case_sensitive)) {
			error = test_entry(dirfd(directory), entry->d_name);
		}
	}
	rewinddir(directory);
	return error;
}

/* roamfs_fdopendir is the last call of a listing whose error reaches the client. Only a client's listing has a mask. */
static DIR *roamfs_fdopendir(vfs_handle_struct *handle, files_struct *fsp, const char *mask, uint32_t attributes)
{
	if (mask != NULL) {
		int descriptor = dup(fsp_get_io_fd(fsp)), error;
		DIR *tested;

		if (descriptor < 0) {
			return NULL;
		}
		if ((tested = fdopendir(descriptor)) == NULL) {
			close(descriptor);
			return NULL;
		}
		error = test_listing(tested, mask, handle->conn->case_sensitive);
		closedir(tested);
		if (error != 0) {
			int *listing_error = VFS_ADD_FSP_EXTENSION(handle, fsp, int, NULL);

			SMB_ASSERT(listing_error != NULL);
			errno = *listing_error = error;
			return NULL;
		}
		begin_listing();
	}
	return SMB_VFS_NEXT_FDOPENDIR(handle, fsp, mask, attributes);
}

/* roamfs_close repeats the error of a listing. Samba's own client library takes that for the end, and reports only this one. */
static int roamfs_close(vfs_handle_struct *handle, files_struct *fsp)
{
	const int *listing_error = VFS_FETCH_FSP_EXTENSION(handle, fsp);
	int result = SMB_VFS_NEXT_CLOSE(handle, fsp);

	if (listing_error == NULL) {
		return result;
	}
	errno = *listing_error;
	return -1;
}

static struct dirent *roamfs_readdir(vfs_handle_struct *handle, files_struct *dirfsp, DIR *directory, SMB_STRUCT_STAT *attributes)
{
	struct dirent *entry;

	/* A search for a name in another case asks for no attributes, and its request goes on to other calls. */
	if (attributes != NULL) {
		begin_listing();
	}
	errno = 0;
	entry = SMB_VFS_NEXT_READDIR(handle, dirfsp, directory, attributes);
	if (entry == NULL && is_refusal(errno)) {
		begin_listing();
		check_listing(true);
	}
	return entry;
}

static void roamfs_rewinddir(vfs_handle_struct *handle, DIR *directory)
{
	begin_listing();
	SMB_VFS_NEXT_REWINDDIR(handle, directory);
}

static int roamfs_openat(vfs_handle_struct *handle, const files_struct *dirfsp, const struct smb_filename *name, files_struct *fsp,
			 const struct vfs_open_how *how)
{
	int descriptor = SMB_VFS_NEXT_OPENAT(handle, dirfsp, name, fsp, how);
	int flags = how->flags | (fsp->fsp_flags.is_pathref ? O_PATH : 0);
	struct stat attributes;

	check_listing(descriptor < 0);
	check_parent_lookup(descriptor < 0, flags, name->base_name);
	if (descriptor < 0 || (flags & (O_PATH | O_DIRECTORY))) {
		return descriptor;
	}
	/* smbd's own lock query reserves nothing, and it takes a refused one for "unlocked". */
	if (ioctl(descriptor, ROAMFS_SET_LOCK_OPTIONS, LOCK_OPTION_MANDATORY) != 0 &&
	    (fstat(descriptor, &attributes) != 0 || S_ISREG(attributes.st_mode))) {
		DBG_ERR("%s is not on a roamfs mount that has mandatory locks\n", fsp_str_dbg(fsp));
		close(descriptor);
		errno = ENOTSUP;
		return -1;
	}
	return descriptor;
}

/* keep_valid hides that a file has lost its last name since its lookup. smbd takes a link count of 0 for a missing file. */
static void keep_valid(SMB_STRUCT_STAT *attributes)
{
	attributes->st_ex_nlink = MAX(attributes->st_ex_nlink, 1);
}

static int roamfs_stat(vfs_handle_struct *handle, struct smb_filename *name)
{
	int result = SMB_VFS_NEXT_STAT(handle, name);

	check_listing(result != 0);
	if (result == 0) {
		keep_valid(&name->st);
	} else {
		SET_STAT_INVALID(name->st); /* roamfs_renameat relies on this. */
	}
	return result;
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

static int roamfs_fstat(vfs_handle_struct *handle, files_struct *fsp, SMB_STRUCT_STAT *attributes)
{
	int result = SMB_VFS_NEXT_FSTAT(handle, fsp, attributes);

	if (result == 0) {
		keep_valid(attributes);
		if (fsp->fsp_flags.is_fsa && !fsp->fsp_flags.closing) {
			update_write_time(fsp, attributes->st_ex_mtime);
		}
		return 0;
	}
	check_listing(true);
	check_parent_lookup(true, fcntl(fsp_get_pathref_fd(fsp), F_GETFL), fsp->fsp_name->base_name);
	return result;
}

static int roamfs_chdir(vfs_handle_struct *handle, const struct smb_filename *name)
{
	int result = SMB_VFS_NEXT_CHDIR(handle, name);

	check_listing(result != 0);
	return result;
}

static int roamfs_readlinkat(vfs_handle_struct *handle, const files_struct *dirfsp, const struct smb_filename *name, char *target, size_t size)
{
	int result = SMB_VFS_NEXT_READLINKAT(handle, dirfsp, name, target, size);

	check_listing(result < 0);
	return result;
}

static struct smb_filename *roamfs_realpath(vfs_handle_struct *handle, TALLOC_CTX *context, const struct smb_filename *name)
{
	struct smb_filename *result = SMB_VFS_NEXT_REALPATH(handle, context, name);

	check_listing(result == NULL);
	return result;
}

static ssize_t roamfs_fgetxattr(vfs_handle_struct *handle, files_struct *fsp, const char *name, void *value, size_t size)
{
	ssize_t result = SMB_VFS_NEXT_FGETXATTR(handle, fsp, name, value, size);

	check_listing(result < 0);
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

/*
 * require_child has the rename or removal of name fail unless it still names the file that smbd has open.
 * It returns a descriptor for end_requirement, or -1.
 */
static int require_child(files_struct *directory, const struct smb_filename *name)
{
	int descriptor = openat(fsp_get_pathref_fd(directory), ".", O_RDONLY | O_DIRECTORY), error = errno;

	if (descriptor < 0 && error == EACCES) { /* A user may change a directory without the right to list it. */
		become_root();
		descriptor = openat(fsp_get_pathref_fd(directory), ".", O_RDONLY | O_DIRECTORY);
		error = errno;
		unbecome_root();
	}
	errno = error;
	if (descriptor >= 0 && ioctl(descriptor, ROAMFS_REQUIRE_CHILD, VALID_STAT(name->st) ? (unsigned long)name->st.st_ex_ino : 0UL) != 0) {
		end_requirement(descriptor);
		return -1;
	}
	return descriptor;
}

/* roamfs_renameat replaces a target only if smbd has found one, and has thus checked that the client allows that. */
static int roamfs_renameat(vfs_handle_struct *handle, files_struct *source_directory, const struct smb_filename *source,
			   files_struct *target_directory, const struct smb_filename *target)
{
	int requirement = require_child(source_directory, source), result;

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
	int requirement = require_child(directory, name), result;

	if (requirement < 0) {
		return -1;
	}
	result = SMB_VFS_NEXT_UNLINKAT(handle, directory, name, flags);
	end_requirement(requirement);
	return result;
}

/* roamfs_create_file reports the file's own write time. smbd keeps the one from its clients' first open or last write. */
static NTSTATUS roamfs_create_file(vfs_handle_struct *handle, struct smb_request *request, files_struct *directory, struct smb_filename *name,
				   uint32_t access, uint32_t sharing, uint32_t disposition, uint32_t options, uint32_t attributes, uint32_t oplock,
				   const struct smb2_lease *lease, uint64_t allocation_size, uint32_t private_flags, struct security_descriptor *security,
				   struct ea_list *extended_attributes, files_struct **result, int *action, const struct smb2_create_blobs *input_blobs,
				   struct smb2_create_blobs *output_blobs)
{
	NTSTATUS status = SMB_VFS_NEXT_CREATE_FILE(handle, request, directory, name, access, sharing, disposition, options, attributes, oplock, lease,
						   allocation_size, private_flags, security, extended_attributes, result, action, input_blobs, output_blobs);

	if (NT_STATUS_IS_OK(status) && (*result)->fake_file_handle == NULL && !NT_STATUS_IS_OK(status = vfs_stat_fsp(*result))) {
		close_file_free(request, result, ERROR_CLOSE);
	}
	return status;
}

static NTSTATUS roamfs_lock_range(vfs_handle_struct *handle, struct byte_range_lock *locks, struct lock_struct *lock)
{
	NTSTATUS status;

	/* smbd would grant this lock without an fcntl lock, and so for its own clients only. */
	if (lock->start >= INT64_MAX) {
		return NT_STATUS_INVALID_LOCK_RANGE;
	}
	is_locking_exclusively = lock->lock_type == WRITE_LOCK;
	status = SMB_VFS_NEXT_BRL_LOCK_WINDOWS(handle, locks, lock);
	is_locking_exclusively = false;
	return status;
}

static bool roamfs_lock(vfs_handle_struct *handle, files_struct *fsp, int command, off_t offset, off_t length, int type)
{
	/* smbd asks for F_RDLCK instead of F_WRLCK on a read-only descriptor. */
	bool needs_upgrade = is_locking_exclusively && type == F_RDLCK;
	int descriptor = fsp_get_io_fd(fsp), error;
	bool is_done = true;

	if (needs_upgrade) {
		become_root();
		is_done = ioctl(descriptor, ROAMFS_SET_LOCK_OPTIONS, LOCK_OPTION_MANDATORY | LOCK_OPTION_EXCLUSIVE) == 0;
		error = errno;
		unbecome_root();
	}
	if (is_done) {
		is_done = SMB_VFS_NEXT_LOCK(handle, fsp, command, offset, length, type);
		error = errno;
	}
	if (needs_upgrade) {
		ioctl(descriptor, ROAMFS_SET_LOCK_OPTIONS, LOCK_OPTION_MANDATORY); /* It fails only with the mount. */
	}
	errno = error == ENOLCK ? ENOBUFS : error; /* After ENOLCK, smbd grants a lock at an offset from 2^31 on. */
	return is_done;
}

static struct vfs_fn_pointers roamfs_functions = {
	.fdopendir_fn = roamfs_fdopendir,
	.close_fn = roamfs_close,
	.readdir_fn = roamfs_readdir,
	.rewind_dir_fn = roamfs_rewinddir,
	.openat_fn = roamfs_openat,
	.stat_fn = roamfs_stat,
	.fstat_fn = roamfs_fstat,
	.chdir_fn = roamfs_chdir,
	.readlinkat_fn = roamfs_readlinkat,
	.realpath_fn = roamfs_realpath,
	.fgetxattr_fn = roamfs_fgetxattr,
	.renameat_fn = roamfs_renameat,
	.unlinkat_fn = roamfs_unlinkat,
	.create_file_fn = roamfs_create_file,
	.brl_lock_windows_fn = roamfs_lock_range,
	.lock_fn = roamfs_lock,
};

NTSTATUS samba_init_module(TALLOC_CTX *context);

NTSTATUS samba_init_module(TALLOC_CTX *context)
{
	return smb_register_vfs(SMB_VFS_INTERFACE_VERSION, "roamfs", &roamfs_functions);
}
