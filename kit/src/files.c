/* What WASI's C library lacks, or does otherwise than Linux's, around the names of files.
 * A model's own versions replace the weak ones. */
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
#include "stop.h"

/* The file "wraps" has the linker's flags for these. Both are in one object, which is left out unless chdir is asked for. */
int __real___wasilibc_find_relpath_alloc(const char *, const char **, char **, size_t *, int);
int __real_chdir(const char *);

/* Every call that takes a path splits it here, into an open folder and the rest. The library would read an empty
 * path as the current folder, so a model that tries fopen("") would think that it had been given a file.
 * No input has a colon in its name, so the path that stands in for it can be neither found nor made. */
int __wrap___wasilibc_find_relpath_alloc(const char *path, const char **prefix, char **rest, size_t *room, int may_grow) {
	return __real___wasilibc_find_relpath_alloc(path[0] ? path : "/in/:/:", prefix, rest, room, may_grow);
}

/* There are no links, so once a path is known to exist, its text alone gives its shortest form. */
static char *resolve(const char *path, char resolved[PATH_MAX]) {
	struct stat found;
	size_t end, length;
	if (stat(path, &found) != 0 || !getcwd(resolved, PATH_MAX))
		return NULL;
	end = path[0] == '/' || resolved[1] == '\0' ? 0 : strlen(resolved);
	for (; *(path += strspn(path, "/")); path += length) {
		length = strcspn(path, "/");
		if (length == 2 && path[0] == '.' && path[1] == '.') {
			while (end > 0 && resolved[--end] != '/') {}
		} else if (end + 1 + length >= PATH_MAX) {
			errno = ENAMETOOLONG;
			return NULL;
		} else if (length > 1 || path[0] != '.') {
			resolved[end++] = '/';
			memcpy(resolved + end, path, length);
			end += length;
		}
	}
	resolved[end > 0 ? end : 1] = '\0';
	return resolved;
}

WEAK char *realpath(const char *path, char *to) {
	char resolved[PATH_MAX];
	if (!resolve(path, resolved))
		return NULL;
	return to ? strcpy(to, resolved) : strdup(resolved);
}

/* The library only appends to its current folder's name. It would then be lost in "/run/.." once "run" is removed. */
int __wrap_chdir(const char *path) {
	char resolved[PATH_MAX];
	return resolve(path, resolved) ? __real_chdir(resolved) : -1;
}

/* Replaces a pattern's last six letters by a number that makes the name new. It draws nothing from the shard's random bytes. */
static char *make_unique(char *pattern) {
	static unsigned count;
	struct stat found;
	size_t length = strlen(pattern);
	if (length < 6 || strcmp(pattern + length - 6, "XXXXXX") != 0) {
		errno = EINVAL;
		return NULL;
	}
	do
		sprintf(pattern + length - 6, "%06x", count++ & 0xffffff);
	while (stat(pattern, &found) == 0);
	return pattern;
}

WEAK int mkstemp(char *pattern) { return make_unique(pattern) ? open(pattern, O_RDWR | O_CREAT | O_EXCL, 0600) : -1; }

WEAK char *mkdtemp(char *pattern) { return make_unique(pattern) && mkdir(pattern, 0700) == 0 ? pattern : NULL; }

WEAK char *tmpnam(char *to) {
	static char last[L_tmpnam];
	return make_unique(strcpy(to ? to : last, "/tmp/fileXXXXXX"));
}

WEAK FILE *tmpfile(void) {
	char name[] = "/tmp/fileXXXXXX";
	int file = mkstemp(name);
	return file != -1 && unlink(name) == 0 ? fdopen(file, "w+") : NULL;
}

/* Linux puts a file that is only appended to at its end at once, and models ask ftell whether it is new. */
static FILE *placed(FILE *file, const char *mode) {
	if (file && mode[0] == 'a' && !strchr(mode, '+'))
		fseek(file, 0, SEEK_END);
	return file;
}

FILE *__real_fopen(const char *, const char *), *__real_fdopen(int, const char *);
FILE *__wrap_fopen(const char *path, const char *mode) { return placed(__real_fopen(path, mode), mode); }
FILE *__wrap_fdopen(int file, const char *mode) { return placed(__real_fdopen(file, mode), mode); }
