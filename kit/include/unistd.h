#include_next <unistd.h>

/* On Linux too, a model that asks for plain POSIX gets a getopt that stops at the first name. */
#if defined _POSIX_C_SOURCE && !defined _GNU_SOURCE && !defined _GETOPT_H && !defined __cplusplus
int getopt(int, char *const[], const char *) __asm__("__posix_getopt");
#endif
