/* A model may set a jump, but taking it fails the shard. */
#pragma once

typedef int jmp_buf[1];

#ifdef __cplusplus
extern "C"
#endif
__attribute__((noreturn)) void longjmp(jmp_buf, int);

#define setjmp(place) ((void)(place), 0)
