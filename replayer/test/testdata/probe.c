// Makes seeded, random WASI calls, many of them wrong. After each it records the call, its errno, and a hash of
// all the memory that it could have written. So two hosts agree on /out/trace only if they agree on every effect.
#include <stdint.h>

typedef uint32_t u32;
typedef uint64_t u64;
typedef const void *ptr;
#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) u32 name
WASI(args_get)(ptr, ptr);
WASI(args_sizes_get)(ptr, ptr);
WASI(environ_get)(ptr, ptr);
WASI(environ_sizes_get)(ptr, ptr);
WASI(clock_res_get)(u32, ptr);
WASI(clock_time_get)(u32, u64, ptr);
WASI(fd_advise)(u32, u64, u64, u32);
WASI(fd_allocate)(u32, u64, u64);
WASI(fd_close)(u32);
WASI(fd_datasync)(u32);
WASI(fd_fdstat_get)(u32, ptr);
WASI(fd_fdstat_set_flags)(u32, u32);
WASI(fd_fdstat_set_rights)(u32, u64, u64);
WASI(fd_filestat_get)(u32, ptr);
WASI(fd_filestat_set_size)(u32, u64);
WASI(fd_filestat_set_times)(u32, u64, u64, u32);
WASI(fd_pread)(u32, ptr, u32, u64, ptr);
WASI(fd_prestat_dir_name)(u32, ptr, u32);
WASI(fd_prestat_get)(u32, ptr);
WASI(fd_pwrite)(u32, ptr, u32, u64, ptr);
WASI(fd_read)(u32, ptr, u32, ptr);
WASI(fd_readdir)(u32, ptr, u32, u64, ptr);
WASI(fd_renumber)(u32, u32);
WASI(fd_seek)(u32, u64, u32, ptr);
WASI(fd_sync)(u32);
WASI(fd_tell)(u32, ptr);
WASI(fd_write)(u32, ptr, u32, ptr);
WASI(path_create_directory)(u32, ptr, u32);
WASI(path_filestat_get)(u32, u32, ptr, u32, ptr);
WASI(path_filestat_set_times)(u32, u32, ptr, u32, u64, u64, u32);
WASI(path_link)(u32, u32, ptr, u32, u32, ptr, u32);
WASI(path_open)(u32, u32, ptr, u32, u32, u64, u64, u32, ptr);
WASI(path_readlink)(u32, ptr, u32, ptr, u32, ptr);
WASI(path_remove_directory)(u32, ptr, u32);
WASI(path_rename)(u32, ptr, u32, u32, ptr, u32);
WASI(path_symlink)(ptr, u32, u32, ptr, u32);
WASI(path_unlink_file)(u32, ptr, u32);
WASI(poll_oneoff)(ptr, ptr, u32, ptr);
WASI(proc_raise)(u32);
WASI(random_get)(ptr, u32);
WASI(sched_yield)(void);
WASI(sock_accept)(u32, u32, ptr);
WASI(sock_recv)(u32, ptr, u32, u32, ptr, ptr);
WASI(sock_send)(u32, ptr, u32, u32, ptr);
WASI(sock_shutdown)(u32, u32);

enum { STEPS = 400, CALLS = 56, IN = 3, OUT = 4, READ = 2, WRITE = 64 };
#define PICK(...) ((u64[]){__VA_ARGS__}[below(sizeof((u64[]){__VA_ARGS__}) / 8)])
#define PATH(text) {text, sizeof text - 1}
typedef struct { ptr at; u32 size; } span;

static u64 state, arena[128], trace[STEPS][3];
static char longName[256];
static const span paths[] = {
    PATH("a"), PATH("a"), PATH("b"), PATH("b"), PATH("B"), PATH("./a"), PATH("././b"), PATH("salt"), PATH("salt"),
    PATH("empty"), PATH(""), PATH("."), PATH("./"), PATH("./."), PATH(".."), PATH("./.."), PATH("..."), PATH(".//a"),
    PATH("a/"), PATH("/a"), PATH("../in/salt"), PATH("a\0"), PATH("\xff"), PATH("\xc3\xa9"), PATH("a\n"),
    {longName, 255}, {longName, 256},
};

static u64 next(void) { // SplitMix64
  u64 z = state += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}
static u32 below(u32 n) { return next() % n; }

// Places are close together and unaligned, so that a call's results overlap each other and its arguments.
static char *place(void) { return (char *)arena + below(300); }
static u32 anyFd(void) { return below(16) ? below(12) : PICK(1023, 1024, -1u, 1u << 31); }
static u32 folder(void) { return below(6) ? PICK(IN, OUT, OUT) : anyFd(); }
static u32 flags(void) { return below(16) | (below(8) ? 0 : (u32)next()); }
static u64 offset(void) { return below(4) ? below(200) : PICK(-1, -50, 1ull << 32, 1ull << 63, INT64_MAX); }
static span path(void) { return paths[below(sizeof paths / sizeof *paths)]; }

static ptr buffers(void) {
  char *list = place();
  for (int i = 0; i < 3; i++) __builtin_memcpy(list + 8 * i, &(span){place(), below(4) ? below(90) : 0}, 8);
  return list;
}

static ptr subscriptions(void) {
  char *list = place();
  for (int i = 0; i < 3; i++) {
    u64 timeout = below(40) ? 1000 * below(9) : PICK(-1, 1ull << 63, INT64_MAX - 1500);
    __builtin_memcpy(list + 48 * i + 24, &timeout, 8);
    list[48 * i + 8] = PICK(0, 0, 0, 0, 0, 1, 2, 255);
  }
  return list;
}

static u32 call(u32 which) {
  u32 fd = anyFd(), n = below(16) ? below(4) : PICK(1025, -1u);
  span a = path(), b = path();
  u64 position = 0;
  switch (which) {
  case 0: return args_get(place(), place());
  case 1: return args_sizes_get(place(), place());
  case 2: return environ_get(place(), place());
  case 3: return environ_sizes_get(place(), place());
  case 4: return clock_res_get(PICK(0, 3, 4, -1u), place());
  case 5: return clock_time_get(PICK(0, 1, 2, 3, 4, -1u), next(), place());
  case 6: return fd_advise(fd, next(), next(), flags()) | fd_datasync(fd) << 8 | fd_sync(fd) << 16;
  case 7: case 8: return fd == OUT ? sched_yield() : fd_close(fd);
  case 9: return fd_fdstat_get(fd, place());
  case 10: return fd_fdstat_set_flags(fd, flags());
  case 11: return fd_filestat_get(fd, place());
  case 12: return fd_filestat_set_size(fd, below(300));
  case 13: case 14: return fd_pread(fd, buffers(), n, offset(), place());
  case 15: return fd_prestat_dir_name(folder(), place(), below(7));
  case 16: return fd_prestat_get(folder(), place());
  case 17: case 18: return fd_pwrite(fd, buffers(), n, below(300), place());
  case 19: case 20: case 21: return fd_read(fd, buffers(), n, place());
  case 22: case 23: return fd_readdir(folder(), place(), below(400), PICK(0, 0, 1, 2, 9, 1ull << 32, -1), place());
  case 24: case 25: return fd_seek(fd, offset(), PICK(0, 1, 2, 3, 256, -1u), place());
  case 26: return fd_tell(fd, place());
  case 27: case 28: case 29:
    fd_tell(fd, &position); // a write far past the end would fail the shard
    return fd_write(fd, buffers(), position < 1 << 16 ? n : 0, place());
  case 30: return path_filestat_get(folder(), flags(), a.at, a.size, place());
  case 31: case 32: return path_rename(folder(), a.at, a.size, folder(), b.at, b.size);
  case 33: return path_unlink_file(folder(), a.at, a.size);
  case 34: case 35: return poll_oneoff(subscriptions(), place(), n, place());
  case 36: return random_get(place(), below(100));
  case 37: return fd_allocate(fd, 0, 9) | fd_fdstat_set_rights(fd, 0, 0) << 8 | fd_renumber(fd, 1) << 16;
  case 38: return fd_filestat_set_times(fd, 0, 0, 0) | path_create_directory(fd, a.at, a.size) << 8;
  case 39: return path_filestat_set_times(fd, 0, a.at, a.size, 0, 0, 0) | proc_raise(6) << 8;
  case 40: return path_link(fd, 0, a.at, a.size, fd, b.at, b.size) | path_symlink(a.at, a.size, fd, b.at, b.size) << 8;
  case 41: return path_readlink(fd, a.at, a.size, place(), 9, place()) | path_remove_directory(fd, a.at, a.size) << 8;
  case 42: return sock_accept(fd, 0, place()) | sock_recv(fd, buffers(), n, 0, place(), place()) << 8;
  case 43: return sock_send(fd, buffers(), n, 0, place()) | sock_shutdown(fd, 0) << 8;
  default:
    return path_open(folder(), flags(), a.at, a.size, below(2) ? below(2) : flags(),
                     PICK(0, READ, READ, WRITE, READ | WRITE, READ | WRITE, -1, next()), next(), flags(), place());
  }
}

void _start(void) {
  random_get(&state, sizeof state);
  random_get(arena, sizeof arena);
  for (u32 i = 0; i < sizeof longName; i++) longName[i] = 'n';
  for (int step = 0; step < STEPS; step++) {
    u64 *row = trace[step];
    row[0] = below(CALLS);
    row[1] = call(row[0]);
    for (u32 i = 0; i < sizeof arena / 8; i++) row[2] = (row[2] ^ row[2] >> 29 ^ arena[i]) * 0x100000001b3;
  }
  u32 fd, written;
  path_open(OUT, 0, "trace", 5, 1, WRITE, 0, 0, &fd);
  fd_write(fd, &(span){trace, sizeof trace}, 1, &written);
}
