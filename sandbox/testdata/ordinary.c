// A model that knows nothing of the sandbox, and handles its files as it would on Linux.
#include <assert.h>
#include <dirent.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
  char line[40];
  assert(!fopen("", "r"));
  assert(fgets(line, sizeof line, fopen("data", "r+")));
  assert(!mkdir("output", 0777) && !chdir("output"));
  assert(freopen("/dev/null", "w", stderr) && fputs("noise", stderr) >= 0);
  assert(freopen("..//tmp/draft", "w", stdout) && puts(line) >= 0);
  DIR *start = opendir("..");
  for (struct dirent *entry; (entry = readdir(start));) printf("%s ", entry->d_name);
  return rename("/tmp/draft", "/in/../out/a");
}
