/*
 * Directory listings. smbd omits each entry for which a call fails, and reports success.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include "vfs_roamfs.h"

/* The number of entries that are tested before a listing starts. More would delay its first response. */
#define MAX_TESTED_ENTRY_COUNT 1024
/* The number of searches for a file that is renamed again after each. */
#define MAX_SEARCH_COUNT 100

/* is_listing is true from the first directory read of an SMB request until smbd has finished that request. */
static bool is_listing;

/* current_entry holds the file of the latest directory read until smbd opens it, so that a rename in between has no effect. */
static struct {
	const files_struct *directory;
	char name[sizeof(((struct dirent *)NULL)->d_name)];
	int descriptor;
} current_entry = {.descriptor = -1};

struct named_inode {
	ino_t inode;
	char *name;
};

/* newer_names is NULL, or a talloc array with a later snapshot of the directory being read, sorted by inode. */
static struct named_inode *newer_names;

static void close_current_entry(void)
{
	if (current_entry.descriptor >= 0) {
		close(current_entry.descriptor);
		current_entry.descriptor = -1;
	}
}

static void reset_directory_state(void)
{
	close_current_entry();
	current_entry.directory = NULL;
	TALLOC_FREE(newer_names);
}

static void end_listing(struct tevent_context *events, struct tevent_immediate *event, void *unused)
{
	is_listing = false;
	reset_directory_state();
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

/* is_parent_entry reports whether the last component of path is "..". */
static bool is_parent_entry(const char *path)
{
	const char *separator = strrchr(path, '/');

	return ISDOTDOT(separator == NULL ? path : separator + 1);
}

/* is_required_by_listing reports whether a listing is in progress that would be incomplete without path. It needs no parent. */
bool is_required_by_listing(const char *path)
{
	return is_listing && !is_parent_entry(path);
}

/* check_listing ends the connection after a refusal of path that a listing requires. */
void check_listing(bool has_failed, const char *path)
{
	if (has_failed && is_refusal(errno) && is_required_by_listing(path)) {
		end_connection("roamfs has refused a part of a listing");
	}
}

/* test_entry returns the refusal of the entry name of directory, or 0. A remote directory above local files refuses only getxattr. */
static int test_entry(int directory, const char *name)
{
	char path[PATH_MAX];
	struct stat attributes;

	if (ISDOTDOT(name)) {
		return 0;
	}
	snprintf(path, sizeof(path), "/proc/self/fd/%d/%s", directory, name);
	return (fstatat(directory, name, &attributes, 0) != 0 || getxattr(path, SAMBA_XATTR_DOS_ATTRIB, NULL, 0) < 0) && is_refusal(errno) ? errno : 0;
}

/* matches_mask reports whether smbd lists name for mask. It also compares the 8.3 name. */
static bool matches_mask(const connection_struct *connection, const char *name, const char *mask)
{
	char short_name[13];

	return mask_match(name, mask, connection->case_sensitive) ||
	       (lp_mangled_names(connection->params) != MANGLED_NAMES_NO && name_to_8_3(name, short_name, false, connection->params) &&
		mask_match(short_name, mask, connection->case_sensitive));
}

/* test_listing returns the first error among the first entries of directory that match mask, or 0. */
static int test_listing(const connection_struct *connection, DIR *directory, const char *mask)
{
	struct stat attributes;
	int error = 0;

	/* smbd reads the directory for a single name only if that is missing, and may have another case. */
	if (!ms_has_wild(mask) && (connection->case_sensitive || fstatat(dirfd(directory), mask, &attributes, 0) == 0 || errno != ENOENT)) {
		return test_entry(dirfd(directory), mask);
	}
	for (int count = 0; error == 0 && count < MAX_TESTED_ENTRY_COUNT;) {
		struct dirent *entry;

		errno = 0;
		if ((entry = readdir(directory)) == NULL) {
			error = errno;
			break;
		}
		if (matches_mask(connection, entry->d_name, mask)) {
			count++;
			error = test_entry(dirfd(directory), entry->d_name);
		}
	}
	rewinddir(directory);
	return error;
}

/* take_snapshot has the mount fetch the entries of directory, by reading ".", which smbd skips. On a refusal it sets errno. */
static bool take_snapshot(int directory)
{
	char record[offsetof(struct dirent64, d_name) + sizeof("..") + 2]; /* The length of a record is a multiple of 8. */

	if (getdents64(directory, record, sizeof(record)) >= 0 || !is_refusal(errno)) {
		return true;
	}
	errno = is_parent_missing ? EACCES : errno; /* As in check_parent_lookup. After EACCES, smbd would create a last component. */
	return false;
}

/* roamfs_fdopendir is the last call of a listing whose error reaches the client. Only a client's listing has a mask. */
DIR *roamfs_fdopendir(vfs_handle_struct *handle, files_struct *fsp, const char *mask, uint32_t attributes)
{
	int descriptor, error;
	DIR *tested;

	if (mask == NULL) {
		return take_snapshot(fsp_get_io_fd(fsp)) ? SMB_VFS_NEXT_FDOPENDIR(handle, fsp, mask, attributes) : NULL;
	}
	if ((descriptor = dup(fsp_get_io_fd(fsp))) < 0) {
		return NULL;
	}
	if ((tested = fdopendir(descriptor)) == NULL) {
		close(descriptor);
		return NULL;
	}
	error = test_listing(handle->conn, tested, mask);
	closedir(tested);
	/* Samba's client library takes the error of a listing for its end, and reports only that of the close. */
	get_handle_state(handle, fsp)->close_error = error;
	if (error != 0) {
		errno = error;
		return NULL;
	}
	begin_listing();
	return SMB_VFS_NEXT_FDOPENDIR(handle, fsp, mask, attributes);
}

static int compare_inodes(const void *first, const void *second)
{
	const struct named_inode *left = first, *right = second;

	return (left->inode > right->inode) - (left->inode < right->inode);
}

/* load_newer_names replaces newer_names by the present entries of directory. It returns an errno, or 0. */
static int load_newer_names(int directory)
{
	struct dirent **entries;
	int count = scandirat(directory, ".", &entries, NULL, NULL);

	if (count < 0) {
		return errno;
	}
	TALLOC_FREE(newer_names);
	newer_names = talloc_array(NULL, struct named_inode, count);
	SMB_ASSERT(newer_names != NULL);
	for (int index = 0; index < count; index++) {
		newer_names[index] = (struct named_inode){entries[index]->d_ino, talloc_strdup(newer_names, entries[index]->d_name)};
		SMB_ASSERT(newer_names[index].name != NULL);
		SAFE_FREE(entries[index]);
	}
	SAFE_FREE(entries);
	qsort(newer_names, count, sizeof(*newer_names), compare_inodes);
	return 0;
}

/* open_renamed_entry returns an O_PATH descriptor of the entry that inode has in directory, or -1. ENOENT means that it has none. */
static int open_renamed_entry(int directory, ino_t inode)
{
	for (int count = 0; count < MAX_SEARCH_COUNT; count++) {
		const struct named_inode key = {.inode = inode}, *found;
		struct stat attributes;
		int descriptor;

		if ((count > 0 || newer_names == NULL) && (errno = load_newer_names(directory)) != 0) {
			return -1;
		}
		if ((found = bsearch(&key, newer_names, talloc_array_length(newer_names), sizeof(key), compare_inodes)) == NULL) {
			errno = ENOENT;
			return -1;
		}
		if ((descriptor = openat(directory, found->name, O_PATH | O_NOFOLLOW)) < 0 && errno != ENOENT) {
			return -1;
		}
		if (descriptor >= 0) {
			if (fstat(descriptor, &attributes) != 0 || attributes.st_ino == inode) {
				return descriptor;
			}
			close(descriptor);
		}
	}
	errno = ETIMEDOUT;
	return -1;
}

/* follow_link replaces descriptor by one of its target, if that is in the share. It returns the result. */
static int follow_link(const files_struct *dirfsp, int directory, int descriptor)
{
	const char *root = dirfsp->conn->connectpath;
	char content[PATH_MAX] = "", resolved[PATH_MAX] = "", path[PATH_MAX];
	int target;

	if (!lp_follow_symlinks(SNUM(dirfsp->conn)) || (dirfsp->fsp_name->flags & SMB_FILENAME_POSIX_PATH) ||
	    readlinkat(descriptor, "", content, sizeof(content) - 1) < 0 || (target = openat(directory, content, O_PATH)) < 0) {
		return descriptor;
	}
	if (sys_proc_fd_path(target, path, sizeof(path)) == NULL || readlink(path, resolved, sizeof(resolved) - 1) < 0 ||
	    strncmp(resolved, root, strlen(root)) != 0 || (resolved[strlen(root)] != '/' && resolved[strlen(root)] != '\0')) {
		close(target);
		return descriptor;
	}
	close(descriptor);
	return target;
}

/* open_current_entry sets current_entry. If it leaves attributes invalid, smbd looks the path up itself. */
static void open_current_entry(files_struct *dirfsp, int directory, const struct dirent *entry, SMB_STRUCT_STAT *attributes)
{
	int descriptor;

	if (dirfsp != current_entry.directory) {
		reset_directory_state();
	}
	close_current_entry();
	if ((descriptor = openat(directory, entry->d_name, O_PATH | O_NOFOLLOW)) < 0 && errno == ENOENT) {
		descriptor = open_renamed_entry(directory, entry->d_ino);
		check_listing(descriptor < 0, entry->d_name);
	}
	if (descriptor >= 0 && entry->d_type == DT_LNK) { /* smbd would resolve the link by its path. */
		descriptor = follow_link(dirfsp, directory, descriptor);
	}
	current_entry.directory = dirfsp;
	current_entry.descriptor = descriptor;
	snprintf(current_entry.name, sizeof(current_entry.name), "%s", entry->d_name);
	if (descriptor >= 0 && sys_fstat(descriptor, attributes, lp_fake_directory_create_times(SNUM(dirfsp->conn))) == 0 &&
	    !S_ISLNK(attributes->st_ex_mode)) {
		keep_valid(attributes);
	} else {
		SET_STAT_INVALID(*attributes);
	}
}

/* take_entry_descriptor gives the caller the O_PATH descriptor of current_entry if that is name in directory. It returns -1 otherwise. */
int take_entry_descriptor(const files_struct *directory, const char *name)
{
	int descriptor = current_entry.descriptor;

	if (directory != current_entry.directory || strcmp(name, current_entry.name) != 0) {
		return -1;
	}
	current_entry.descriptor = -1;
	return descriptor;
}

struct dirent *roamfs_readdir(vfs_handle_struct *handle, files_struct *dirfsp, DIR *directory, SMB_STRUCT_STAT *attributes)
{
	struct dirent *entry;

	/* smbd's own reads, for a name in another case or before a deletion, go on to other calls whose errors it reports. */
	if (dirfsp->fsp_flags.is_fsa) {
		begin_listing();
	}
	if (attributes != NULL) {
		SET_STAT_INVALID(*attributes);
	}
	errno = 0;
	entry = SMB_VFS_NEXT_READDIR(handle, dirfsp, directory, NULL);
	if (entry == NULL && is_refusal(errno)) {
		begin_listing();
		check_listing(true, ".");
	}
	if (entry != NULL && attributes != NULL && !ISDOT(entry->d_name) && !ISDOTDOT(entry->d_name)) {
		open_current_entry(dirfsp, dirfd(directory), entry, attributes);
	}
	return entry;
}

void roamfs_rewinddir(vfs_handle_struct *handle, DIR *directory)
{
	begin_listing();
	reset_directory_state();
	SMB_VFS_NEXT_REWINDDIR(handle, directory);
}

int roamfs_closedir(vfs_handle_struct *handle, DIR *directory)
{
	reset_directory_state();
	return SMB_VFS_NEXT_CLOSEDIR(handle, directory);
}
