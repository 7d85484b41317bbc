// Rival ways to give each shard a fresh state, on wasmtime's C API alone.
//
//   W=$(go list -f '{{.Dir}}' github.com/bytecodealliance/wasmtime-go/v48)/build
//   cc -O2 -I $W/include reset_rivals.c -L $W/linux-x86_64 -lwasmtime -lm -pthread
//   ./a.out mmap|pool|pool-resident|lent|reuse THREADS small|growing
//
// "small" has one page. "growing" has 37 and grows four times, as a Go kernel does.
// "reuse" is a bound and not a design: it cannot shrink a memory, so it runs only "small".
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <wasmtime.h>

#define TOUCH "(loop (i32.store (local.get 0) (i32.const 1)) (br_if 0 (i32.lt_u" \
  " (local.tee 0 (i32.add (local.get 0) (i32.const 16384))) (i32.shl (memory.size) (i32.const 16)))))"
#define GROW(n) "(drop (memory.grow (i32.const " #n ")))"
static const char *small = "(module (memory 1) (func (export \"_start\") (local i32)" TOUCH ") (export \"m\" (memory 0)))";
static const char *growing = "(module (memory 37) (func (export \"_start\") (local i32)" GROW(3) GROW(1) GROW(1) GROW(4) TOUCH "))";

static wasm_engine_t *engine;
static wasmtime_instance_pre_t *kernel;
static _Atomic int finished;
static _Atomic long total;
static bool reuse;

static _Thread_local uint8_t *base;
static _Thread_local size_t used;

static uint8_t *get(void *env, size_t *size, size_t *capacity) { return *size = used, *capacity = 1L << 32, base; }

static wasmtime_error_t *resize(void *env, size_t size) {
  if (size > used) mprotect(base + used, size - used, PROT_READ | PROT_WRITE);
  if (size < used) mprotect(base + size, used - size, PROT_NONE);
  return used = size, NULL;
}

static wasmtime_error_t *lend(void *env, const wasm_memorytype_t *type, size_t minimum, size_t maximum,
                              size_t reserved, size_t guard, wasmtime_linear_memory_t *memory) {
  if (!base) base = mmap(NULL, reserved + guard, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(base, 0, used);
  *memory = (wasmtime_linear_memory_t){.get_memory = get, .grow_memory = resize};
  return resize(NULL, minimum);
}

static void *work(void *unused) {
  long runs = 0;
  while (!finished) {
    wasmtime_store_t *store = wasmtime_store_new(engine, NULL, NULL);
    wasmtime_context_t *context = wasmtime_store_context(store);
    wasmtime_instance_t instance;
    wasmtime_extern_t start, memory;
    wasmtime_val_raw_t none;
    wasm_trap_t *trap = NULL;
    if (wasmtime_instance_pre_instantiate(kernel, context, &instance, &trap)) abort();
    wasmtime_instance_export_get(context, &instance, "_start", 6, &start);
    if (reuse && !wasmtime_instance_export_get(context, &instance, "m", 1, &memory)) abort();
    do {
      if (wasmtime_func_call_unchecked(context, &start.of.func, &none, 0, &trap) || trap) abort();
      if (reuse) memset(wasmtime_memory_data(context, &memory.of.memory), 0, 1 << 16);
      runs++;
    } while (reuse && !finished);
    wasmtime_store_delete(store);
  }
  return total += runs, NULL;
}

int main(int argc, char **argv) {
  wasm_config_t *config = wasm_config_new();
  reuse = !strcmp(argv[1], "reuse");
  if (!strncmp(argv[1], "pool", 4)) {
    wasmtime_pooling_allocation_config_t *pool = wasmtime_pooling_allocation_config_new();
    if (argv[1][4]) wasmtime_pooling_allocation_config_linear_memory_keep_resident_set(pool, 8 << 20);
    wasmtime_pooling_allocation_strategy_set(config, pool);
  } else if (!strcmp(argv[1], "lent")) {
    wasmtime_config_memory_init_cow_set(config, false);
    wasmtime_config_host_memory_creator_set(config, &(wasmtime_memory_creator_t){.new_memory = lend});
  }
  engine = wasm_engine_new_with_config(config);

  const char *text = strcmp(argv[3], "small") ? growing : small;
  wasm_byte_vec_t binary;
  wasmtime_module_t *module;
  if (wasmtime_wat2wasm(text, strlen(text), &binary) || wasmtime_module_new(engine, (uint8_t *)binary.data, binary.size, &module) ||
      wasmtime_linker_instantiate_pre(wasmtime_linker_new(engine), module, &kernel))
    abort();

  int count = atoi(argv[2]);
  pthread_t threads[count];
  for (int i = 0; i < count; i++) pthread_create(&threads[i], NULL, work, NULL);
  nanosleep(&(struct timespec){.tv_nsec = 500000000}, NULL);
  finished = 1;
  for (int i = 0; i < count; i++) pthread_join(threads[i], NULL);
  printf("%ld shards/s\n", 2 * total);
}
