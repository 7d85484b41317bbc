// One step of a model of tiles. A shard adds up the files of the step before, from R below its own to R above, where R is its argument's one digit.
//
//   clang-19 --target=wasm32 -O2 -nostdlib -fno-builtin -Wl,--strip-all step.c -o step.wasm
#include <stdint.h>
#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) int name

typedef struct { void *base; uint32_t size; } iovec;
WASI(args_get)(char **, char *);
WASI(environ_get)(char **, char *);
WASI(path_open)(int, int, const char *, uint32_t, int, uint64_t, uint64_t, int, int *);
WASI(fd_read)(int, iovec *, int, uint32_t *);
WASI(fd_write)(int, iovec *, int, uint32_t *);

enum { IN = 3, OUT = 4, CREATE = 1, MAY_READ = 2, MAY_WRITE = 64 };

static uint32_t level_of(uint32_t tile) {
  char name[16] = "from/";
  uint32_t size = 6, level = 0;
  int fd;
  for (uint32_t rest = tile; rest >= 10; rest /= 10) size++;
  for (uint32_t at = size; at > 5; tile /= 10) name[--at] = '0' + tile % 10;
  if (!path_open(IN, 0, name, size, 0, MAY_READ, 0, 0, &fd)) fd_read(fd, &(iovec){&level, 4}, 1, &size);
  return level;
}

void _start(void) {
  char *args[2], *variables[3], arg_text[64], variable_text[256];
  args_get(args, arg_text);
  environ_get(variables, variable_text);
  int shard = 0, reach = args[1][0] - '0', fd;
  for (int i = 0; i < 3; i++)
    if (variables[i][sizeof "TIDEPOOL_SHARD" - 1] == '=')
      for (char *digit = variables[i] + sizeof "TIDEPOOL_SHARD"; *digit; digit++) shard = 10 * shard + *digit - '0';
  uint32_t level = 1 + shard, written;
  for (int tile = shard < reach ? 0 : shard - reach; tile <= shard + reach; tile++) level += level_of(tile);
  path_open(OUT, 0, "state", 5, CREATE, MAY_WRITE, 0, 0, &fd);
  fd_write(fd, &(iovec){&level, 4}, 1, &written);
}
