/* Starts Python with numpy's modules built in, and with its library in the input "lib". */
#include <Python.h>

/* Gives a stream for an open file, which stays open when the stream is closed. */
static ssize_t read_borrowed(void *file, char *to, size_t bytes) { return read((intptr_t)file, to, bytes); }
static ssize_t write_borrowed(void *file, const char *from, size_t bytes) { return write((intptr_t)file, from, bytes); }
static int seek_borrowed(void *file, off_t *place, int whence) { return (*place = lseek((intptr_t)file, *place, whence)) < 0 ? -1 : 0; }

FILE *borrow_file(int file, const char *mode) {
	return fopencookie((void *)(intptr_t)file, mode, (cookie_io_functions_t){read_borrowed, write_borrowed, seek_borrowed, NULL});
}

int main(int count, char **args) {
#define MODULE(name, last_part) \
	PyObject *PyInit_##last_part(void); \
	PyImport_AppendInittab(name, PyInit_##last_part);
#include "modules.list"
	setenv("PYTHONHOME", "/in", 1);
	return Py_BytesMain(count, args);
}
