/* This is apart from random.c, since a model that calls rand may have a variable of this name. */
long __kit_random(void);

long random(void) { return __kit_random(); }
