#include_next <stdio.h>

#define L_tmpnam 20
