// The kernel of the test vectors for tables. It writes its arguments to /out/made, and then the listing, status and bytes of each file in /in.
//
//   clang-19 --target=wasm32 -O2 -nostdlib -fno-builtin -Wl,--strip-all echo.c -o echo.wasm
#include <stdint.h>

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) int name
typedef struct { void *base; uint32_t size; } iovec;
typedef struct __attribute__((packed)) { uint64_t next, inode; uint32_t length, type; char name[200]; } entry;
WASI(args_sizes_get)(uint32_t *, uint32_t *);
WASI(args_get)(char **, char *);
WASI(path_open)(int, int, const char *, uint32_t, int, uint64_t, uint64_t, int, int *);
WASI(fd_readdir)(int, void *, uint32_t, uint64_t, uint32_t *);
WASI(fd_filestat_get)(int, uint64_t *);
WASI(fd_read)(int, iovec *, int, uint32_t *);
WASI(fd_write)(int, iovec *, int, uint32_t *);

enum { IN = 3, OUT = 4, CREATE = 1, MAY_READ = 2, MAY_WRITE = 64 };

static int made;

static void put(void *bytes, uint32_t size) { fd_write(made, &(iovec){bytes, size}, 1, &size); }

void _start(void) {
  static char bytes[70000], *args[64];
  uint32_t count, size;
  entry e;
  path_open(OUT, 0, "made", 4, CREATE, MAY_WRITE, 0, 0, &made);
  args_sizes_get(&count, &size);
  args_get(args, bytes);
  put(bytes, size);
  for (uint64_t cookie = 0, status[8]; !fd_readdir(IN, &e, sizeof e, cookie, &size) && size > 0; cookie = e.next) {
    int fd;
    path_open(IN, 0, e.name, e.length, 0, MAY_READ, 0, 0, &fd);
    fd_filestat_get(fd, status);
    put(&e, 24 + e.length);
    put(status, sizeof status);
    while (!fd_read(fd, &(iovec){bytes, sizeof bytes}, 1, &size) && size > 0) put(bytes, size);
  }
}
