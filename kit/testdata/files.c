// Prints what the C library does with names, for comparison with Linux's.
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define TRY(works) printf("%s: %s\n", #works, (errno = 0, works) ? "yes" : errno == ENOENT ? "absent" : "no")

static char start[PATH_MAX];

static void try_empty_names(void) {
	struct stat found;
	TRY(fopen("", "r"));
	TRY(fopen("", "w"));
	TRY(freopen("", "r", fopen("file", "w")));
	TRY(open("", O_RDONLY) != -1);
	TRY(openat(AT_FDCWD, "", O_RDONLY) != -1);
	TRY(opendir(""));
	TRY(realpath("", NULL));
	TRY(!stat("", &found));
	TRY(!lstat("", &found));
	TRY(!access("", F_OK));
	TRY(!chdir(""));
	TRY(!mkdir("", 0700));
	TRY(!remove(""));
	TRY(!rename("", "other"));
	TRY(!rename("file", ""));
	TRY(!stat(".", &found));
	TRY(opendir("."));
}

static void show(const char *path) { puts(!path ? "none" : strcmp(path, start) == 0 ? "start" : path + (start[1] ? strlen(start) : 0)); }

int main(void) {
	getcwd(start, sizeof start);
	try_empty_names();
	TRY(!mkdir("run", 0700) && !mkdir("run/..deep", 0700) && !chdir("run"));
	try_empty_names();
	const char *paths[] = {".", "..", "file", "file/", "./..deep//../file", "..deep/", "../run/../file", "absent", "absent/.."};
	for (size_t i = 0; i < sizeof paths / sizeof *paths; i++)
		show(realpath(paths[i], NULL));
	show(realpath(realpath("file", NULL), NULL));
	TRY(!chdir("..deep") && !chdir("..") && !rmdir("..deep") && fopen("file", "r"));
	show(getcwd(NULL, 0));

	char first[] = "aXXXXXX", second[] = "aXXXXXX", folder[] = "aXXXXXX", bad[] = "aXXX", lost[] = "absent/XXXXXX", name[L_tmpnam];
	TRY(mkstemp(first) != -1 && mkstemp(second) != -1 && strcmp(first, second) && fopen(first, "r"));
	TRY(mkdtemp(folder) && opendir(folder));
	TRY(mkstemp(bad) != -1);
	TRY(mkstemp(lost) != -1);
	TRY(fopen(tmpnam(name), "wx") && !remove(name));
	FILE *scratch = tmpfile();
	TRY(fputc('x', scratch) && !fseek(scratch, 0, SEEK_SET) && fgetc(scratch) == 'x');
	TRY(getpid() > 0 && clock() >= 0 && signal(SIGINT, SIG_IGN) != SIG_ERR);
	printf("%.2f\n", strtod("1.25", NULL));
}
