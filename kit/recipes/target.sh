# shellcheck shell=bash disable=SC2034
# How everything is compiled: a model, and the libraries that it is linked with.
clang=("${CLANG:-clang-19}" --target=wasm64-wasi)
emulated=(-D_WASI_EMULATED_{GETPID,PROCESS_CLOCKS,SIGNAL})
