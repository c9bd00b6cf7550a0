/*
 * The root of a share. smbd keeps its working directory, so a session would stay in a directory that has been replaced,
 * in a former mount, or in the local directory below it. Clients reconnect after a disconnection.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include "vfs_roamfs.h"
#include "smbd/globals.h"

#include <linux/magic.h>
#include <sys/vfs.h>

/* is_in_subdirectory is true after a chdir to another path than that of the share. smbd updates LastDir only after further calls. */
static bool is_in_subdirectory;

/* get_device sends no request to the mount of the directory descriptor. It returns 0 after an error. */
static dev_t get_device(int descriptor)
{
	struct statx status;

	return statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) == 0 ? makedev(status.stx_dev_major, status.stx_dev_minor) : 0;
}

/* roamfs_connect refuses a share that is not on a FUSE mount, and keeps its device in handle->data. */
int roamfs_connect(vfs_handle_struct *handle, const char *service, const char *user)
{
	int descriptor = IS_IPC(handle->conn) ? -1 : open(handle->conn->connectpath, O_PATH);
	struct statfs statistics;
	bool is_local;

	if (descriptor >= 0) { /* smbd tests the path itself later. */
		is_local = fstatfs(descriptor, &statistics) == 0 && statistics.f_type != FUSE_SUPER_MAGIC;
		handle->data = (void *)(uintptr_t)get_device(descriptor);
		close(descriptor);
		if (is_local) {
			DBG_ERR("%s is not on a roamfs mount\n", handle->conn->connectpath);
			errno = ENOTCONN;
			return -1;
		}
	}
	return SMB_VFS_NEXT_CONNECT(handle, service, user);
}

/* permit_close keeps smbd's cleanup from panicking at a directory that the interrupted request has opened for itself. */
static files_struct *permit_close(files_struct *fsp, void *unused)
{
	fsp->fsp_flags.is_dirfsp = false;
	return NULL;
}

/* end_connection returns only within the cleanup that its first call has started. */
void end_connection(const char *reason)
{
	static bool is_exiting;

	if (!is_exiting) {
		is_exiting = true;
		DBG_ERR("closing the connection, because %s\n", reason);
		if (global_smbXsrv_client != NULL) {
			files_forall(global_smbXsrv_client->sconn, permit_close, NULL);
		}
		exit_server_cleanly(reason);
	}
}

/* check_connection takes the result of a call with a path. */
void check_connection(bool has_failed)
{
	if (has_failed && errno == ENOTCONN) {
		end_connection("its roamfs mount has ended");
	}
}

/* check_working_directory follows a failed realpath, which gives ENOENT in a detached mount. It keeps errno. */
void check_working_directory(void)
{
	struct stat attributes;
	int error = errno;

	check_connection(stat(".", &attributes) != 0);
	errno = error;
}

/* check_share_root follows a chdir to the path of the share. */
static void check_share_root(vfs_handle_struct *handle)
{
	dev_t expected = (uintptr_t)handle->data, actual = get_device(AT_FDCWD);

	if (expected != 0 && actual != 0 && actual != expected) {
		end_connection("its roamfs mount has ended");
	}
}

/* refresh_share_root precedes a lookup of path from the working directory. It enters the share again, and sets errno if that fails. */
bool refresh_share_root(vfs_handle_struct *handle, const char *path)
{
	const char *root = handle->conn->connectpath;

	if (path[0] == '/' || is_in_subdirectory || LastDir == NULL || strcmp(LastDir, root) != 0) {
		return true;
	}
	if (chdir(root) != 0) {
		check_working_directory();
		return false;
	}
	check_share_root(handle);
	return true;
}

int roamfs_chdir(vfs_handle_struct *handle, const struct smb_filename *name)
{
	int result = refresh_share_root(handle, name->base_name) ? SMB_VFS_NEXT_CHDIR(handle, name) : -1;

	check_connection(result != 0);
	if (result == 0) {
		is_in_subdirectory = strcmp(name->base_name, handle->conn->connectpath) != 0;
		if (!is_in_subdirectory) {
			check_share_root(handle);
		}
	}
	check_listing(result != 0, name->base_name);
	return result;
}
