#include_next <stdlib.h>

#ifdef __cplusplus
extern "C" {
#endif
int mkstemp(char *);
char *mkdtemp(char *);
char *realpath(const char *, char *);
#ifdef __cplusplus
}
#endif
