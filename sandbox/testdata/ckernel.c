// This kernel uses what a real one might, and writes down all that it sees.
#include <dirent.h>
#include <errno.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static void list(FILE *out, const char *path) {
  DIR *folder = opendir(path);
  for (struct dirent *entry; (entry = readdir(folder));) fprintf(out, "%s/%s\n", path, entry->d_name);
  closedir(folder);
}

int main(int argc, char **argv) {
  printf("a line in the log\n");
  if (argc > 1) abort();
  FILE *out = fopen("/out/a", "w");
  fprintf(out, "%s %s\n", argv[0], getenv("TIDEPOOL_SHARD"));

  char text[16] = {0};
  FILE *in = fopen("/in/data", "r");
  fseek(in, -4, SEEK_END);
  fread(text, 1, sizeof text - 1, in);
  fprintf(out, "%s %ld %d\n", text, ftell(in), getchar());

  for (int i = 0; i < 2; i++) {
    FILE *scratch = fopen("/out/scratch", "a");
    fputs("abc", scratch);
    fclose(scratch);
  }
  struct stat info;
  stat("/out/scratch", &info);
  fprintf(out, "%lld %lld\n", info.st_size, info.st_mtime);
  list(out, "/in");
  list(out, "/out");
  fprintf(out, "%s\n", fopen("/in/data", "w") ? "opened" : strerror(errno));

  sleep(3600);
  fprintf(out, "%lld\n", time(NULL));

  enum { N = 100000 };
  double *x = malloc(N * sizeof *x), sum = 0;
  for (int i = 0; i < N; i++) x[i] = sqrt(i - argc * 5.0) / (i % 7); // vectorised, with NaNs
  unsigned long long bits = 0, word;
  for (int i = 0; i < N; i++) {
    memcpy(&word, &x[i], sizeof word);
    bits = bits * 31 + word;
    sum += pow(i, 0.3) * cos(i);
  }
  fprintf(out, "%llx %a\n", bits, sum);
  return fclose(out);
}
