// What wasmtime.go calls. A whole run is one call from Go to C.
#include "wasmtime_api.h"

// Every 32-bit address, and a guard for the offsets that loads add to it.
#define ADDRESS_BYTES (1ULL << 32)
#define GUARD_BYTES (32ULL << 20)
#define MAX_PARAMS 9

typedef struct {
  uintptr_t handle; // of the Go Machine
  uint8_t *memory;  // the start of ADDRESS_BYTES + GUARD_BYTES that are reserved
  size_t size;
} machine;

typedef struct {
  int32_t status;
  wasm_trap_t *trap;
  wasmtime_error_t *error;
} outcome;

wasm_engine_t *tidepool_engine_new(void);
wasmtime_error_t *tidepool_define(wasmtime_linker_t *, const char *module, const char *name, const char *params,
                                  bool returns, uintptr_t index);
outcome tidepool_run(wasm_engine_t *, wasmtime_instance_pre_t *, machine, int32_t pages);
