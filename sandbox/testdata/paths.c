// Makes the calls that its arguments list, each with two more, and writes what each gave to its first.
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int fails(const char *call, const char *path, const char *other, char read[16]) {
  struct stat status;
  FILE *file;
  if (!strcmp(call, "write")) return !(file = fopen(path, "w")) || fputs(other, file) < 0 || fclose(file);
  if (!strcmp(call, "read")) return !(file = fopen(path, "r")) || !fgets(read, 16, file);
  if (!strcmp(call, "mkdir")) return mkdir(path, 0700);
  if (!strcmp(call, "chdir")) return chdir(path);
  if (!strcmp(call, "unlink")) return unlink(path);
  if (!strcmp(call, "rename")) return rename(path, other);
  if (!strcmp(call, "stat")) return stat(path, &status);
  return !fopen(path, "r");
}

int main(int argc, char **argv) {
  FILE *report = fopen(argv[1], "w");
  for (int i = 2; i < argc; i += 3) {
    char read[16] = "";
    fprintf(report, "%s\n", fails(argv[i], argv[i + 1], argv[i + 2], read) ? "failed" : read);
  }
  return fclose(report);
}
