/*
 * Declarations that the files of the module share.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include "includes.h"
#include "smbd/smbd.h"
#include "system/filesys.h"
#include "lib/global_contexts.h"
#include "locking/share_mode_lock.h"
#include "auth.h"

#include <sys/ioctl.h>

/* ioctl.go and lockoptions.go in internal/mount/fusefs have the same numbers. */
#define ROAMFS_SET_LOCK_OPTIONS _IO('R', 0xf1)
#define ROAMFS_REQUIRE_CHILD _IO('R', 0xf2)
#define ROAMFS_SET_SHARE_MODE _IO('R', 0xf3)
#define ROAMFS_TEST_XATTRS _IO('R', 0xf4)
#define LOCK_OPTION_MANDATORY 1UL
#define LOCK_OPTION_EXCLUSIVE 2UL

#pragma GCC visibility push(hidden)

/* handle_state is the module's extension of a files_struct. */
struct handle_state {
	/* close_error is the errno that the close reports, or 0. */
	int close_error;
	/* link_inode is the inode of the symbolic link by whose name the handle was opened, or 0. */
	unsigned long link_inode;
	/* locks is a talloc array of the handle's byte-range locks, oldest first. */
	struct lock_struct *locks;
	/* share_mode_descriptor holds the share mode of a handle whose own descriptor has O_PATH. It is -1 otherwise. */
	int share_mode_descriptor;
};

/* pending_open is an open that smbd has not finished. It can contain an open for smbd's own use. */
struct pending_open {
	struct pending_open *outer;
	uint32_t sharing;
	/* is_attempted states that the mount has been asked for the share mode, and status is the result. */
	bool is_attempted;
	NTSTATUS status;
};

/* vfs_roamfs.c */
/* is_parent_missing is true if the latest name that was not found, and that smbd then searches in another case, is that of a parent. */
extern bool is_parent_missing;
struct handle_state *get_handle_state(vfs_handle_struct *handle, files_struct *fsp);
bool is_refusal(int error);
void keep_valid(SMB_STRUCT_STAT *attributes);
int open_for_ioctl(int directory, const char *path, int flags);
bool get_descriptor_path(const files_struct *fsp, char path[PATH_MAX]);

/* connection.c */
int roamfs_connect(vfs_handle_struct *handle, const char *service, const char *user);
void end_connection(const char *reason);
void check_connection(bool has_failed);
void check_working_directory(void);
int roamfs_chdir(vfs_handle_struct *handle, const struct smb_filename *name);
bool refresh_share_root(vfs_handle_struct *handle, const char *path);

/* listing.c */
bool is_required_by_listing(const char *path);
void check_listing(bool has_failed, const char *path);
int take_entry_descriptor(const files_struct *directory, const char *name);
DIR *roamfs_fdopendir(vfs_handle_struct *handle, files_struct *fsp, const char *mask, uint32_t attributes);
struct dirent *roamfs_readdir(vfs_handle_struct *handle, files_struct *dirfsp, DIR *directory, SMB_STRUCT_STAT *attributes);
void roamfs_rewinddir(vfs_handle_struct *handle, DIR *directory);
int roamfs_closedir(vfs_handle_struct *handle, DIR *directory);

/* locks.c */
NTSTATUS roamfs_lock_range(vfs_handle_struct *handle, struct byte_range_lock *locks, struct lock_struct *lock);
bool roamfs_unlock_range(vfs_handle_struct *handle, struct byte_range_lock *locks, const struct lock_struct *lock);
bool roamfs_lock(vfs_handle_struct *handle, files_struct *fsp, int command, off_t offset, off_t length, int type);

/* sharemode.c */
void begin_open(struct pending_open *pending, uint32_t sharing);
bool acquire_share_mode(vfs_handle_struct *handle, files_struct *fsp);
NTSTATUS end_open(vfs_handle_struct *handle, struct smb_request *request, NTSTATUS status, files_struct **result);

/* copy.c */
struct tevent_req *roamfs_offload_write_send(vfs_handle_struct *handle, TALLOC_CTX *context, struct tevent_context *events, uint32_t control_code,
					     DATA_BLOB *token, off_t source_offset, files_struct *target, off_t target_offset, off_t length);
NTSTATUS roamfs_offload_write_recv(vfs_handle_struct *handle, struct tevent_req *request, off_t *copied_length);

#pragma GCC visibility pop
