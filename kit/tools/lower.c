/* Reads a WebAssembly module with 64-bit addresses, and writes the same program with 32-bit ones, which the sandbox can run.
 * Every value keeps its type. An address is cut to 32 bits only by the instruction that uses it, and the memory has no more.
 * This runs on the machine that links a model. It takes only what wasm-ld writes, and its numbers are those of the binary format. */
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CUSTOM = 0, TYPES = 1, FUNCTIONS = 3, TABLES = 4, MEMORIES = 5, ELEMENTS = 9, CODE = 10, DATA = 11 };
enum { I32 = 0x7f, I64 = 0x7e, F32 = 0x7d, F64 = 0x7c, V128 = 0x7b };
enum { UNREACHABLE = 0x00, LOCAL_GET = 0x20, LOCAL_SET = 0x21, I32_CONST = 0x41, WRAP = 0xa7, EXTEND = 0xac };
enum { HAS_MAXIMUM = 1, IS_WIDE = 4 };

static const uint8_t *in, *end_of_module;

static _Noreturn void refuse(const char *what) {
	fprintf(stderr, "The kit cannot make a kernel of this program, which %s.\n", what);
	exit(1);
}

static const uint8_t *take(uint64_t bytes) {
	if (bytes > (uint64_t)(end_of_module - in))
		refuse("is cut short");
	return (in += bytes) - bytes;
}

/* This also passes over a signed number, and is right for one that is not negative. */
static uint64_t take_number(void) {
	uint64_t number = 0;
	for (unsigned shift = 0, byte = 0x80; byte & 0x80; shift += 7)
		number |= (uint64_t)((byte = *take(1)) & 0x7f) << shift % 64;
	return number;
}

/* What is written has its length in front, so each part is first gathered in memory. */
struct part {
	FILE *to;
	char *bytes;
	size_t size;
};

static void begin(struct part *part) { part->to = open_memstream(&part->bytes, &part->size); }
static void put_since(FILE *to, const uint8_t *start) { fwrite(start, 1, in - start, to); }

static void put_number(FILE *to, uint64_t number) {
	for (; number > 0x7f; number >>= 7)
		putc(number | 0x80, to);
	putc(number, to);
}

static uint64_t copy_number(FILE *to) {
	uint64_t number = take_number();
	put_number(to, number);
	return number;
}

static void finish(struct part *part, FILE *to, bool with_length) {
	fclose(part->to);
	if (with_length)
		put_number(to, part->size);
	fwrite(part->bytes, 1, part->size, to);
	free(part->bytes);
}

/* An address may lie under other operands, which then wait in new locals. Each adds to the depth of a call, so a function gets only those that it uses. */
struct function {
	FILE *code;
	uint64_t locals;
	size_t added;
	struct { uint8_t type, copy; } spares[6];
};

static void use_spare(struct function *f, int instruction, uint8_t type, uint8_t copy) {
	size_t at = 0;
	while (at < f->added && (f->spares[at].type != type || f->spares[at].copy != copy))
		at++;
	f->added += at == f->added;
	f->spares[at].type = type, f->spares[at].copy = copy;
	putc(instruction, f->code);
	put_number(f->code, f->locals + at);
}

/* Cuts the address that lies under a value of some type, or on top if that is 0. */
static void cut_address(struct function *f, uint8_t above) {
	if (above)
		use_spare(f, LOCAL_SET, above, 0);
	putc(WRAP, f->code);
	if (above)
		use_spare(f, LOCAL_GET, above, 0);
}

static void lower_access(struct function *f, const uint8_t *opcode, uint8_t above, bool has_lane) {
	cut_address(f, above);
	const uint8_t *after_opcode = in;
	uint64_t alignment = take_number(), offset = take_number();
	if (offset > UINT32_MAX)
		putc(UNREACHABLE, f->code);
	fwrite(opcode, 1, after_opcode - opcode, f->code);
	put_number(f->code, alignment);
	put_number(f->code, (uint32_t)offset);
	put_since(f->code, take(has_lane));
}

/* memory.copy takes two addresses and a length, and memory.fill has an i32 in the middle. */
static void cut_bulk_operands(struct function *f, bool is_copy) {
	putc(WRAP, f->code);
	use_spare(f, LOCAL_SET, I32, 1);
	if (is_copy)
		putc(WRAP, f->code);
	cut_address(f, I32);
	use_spare(f, LOCAL_GET, I32, 1);
}

static void lower_instruction(struct function *f) {
	static const uint8_t stored[] = {I32, I64, F32, F64, I32, I32, I64, I64, I64};
	const uint8_t *start = take(1);
	switch (*start >= 0xfc ? *start << 16 | take_number() : *start) {
	case 0x28 ... 0x35: case 0xfd0000 ... 0xfd000a: case 0xfd005c: case 0xfd005d: /* loads */
		return lower_access(f, start, 0, false);
	case 0x36 ... 0x3e: /* stores */
		return lower_access(f, start, stored[*start - 0x36], false);
	case 0xfd000b: /* v128.store */
		return lower_access(f, start, V128, false);
	case 0xfd0054 ... 0xfd005b: /* loads and stores of a lane */
		return lower_access(f, start, V128, true);
	case 0x3f: case 0x40: /* memory.size and memory.grow, whose -1 must stay so */
		if (*start == 0x40)
			putc(WRAP, f->code);
		take_number();
		put_since(f->code, start);
		putc(EXTEND, f->code);
		return;
	case 0x11: /* call_indirect */
		putc(WRAP, f->code), take_number(), take_number();
		break;
	case 0xfc000a: /* memory.copy */
		cut_bulk_operands(f, true), take_number(), take_number();
		break;
	case 0xfc000b: /* memory.fill */
		cut_bulk_operands(f, false), take_number();
		break;

	/* The rest are copied, and differ only in what follows the opcode. */
	case 0x02 ... 0x04: case 0x0c: case 0x0d: case 0x10: case 0x20 ... 0x24: case 0x41: case 0x42: case 0xfd0015 ... 0xfd0022:
		take_number();
		break;
	case 0x0e: /* br_table */
		for (uint64_t labels = take_number() + 1; labels > 0; labels--)
			take_number();
		break;
	case 0x43: take(4); break;
	case 0x44: take(8); break;
	case 0xfd000c: case 0xfd000d: take(16); break;
	case 0x00: case 0x01: case 0x05: case 0x0b: case 0x0f: case 0x1a: case 0x1b: case 0x45 ... 0xc4: case 0xfc0000 ... 0xfc0007:
	case 0xfd000e ... 0xfd0014: case 0xfd0023 ... 0xfd0053: case 0xfd005e ... 0xfd00ff:
		break;
	default:
		refuse("uses threads, exceptions, tail calls or another extension of WebAssembly");
	}
	put_since(f->code, start);
}

static void lower_function(FILE *to, uint64_t parameters) {
	uint64_t size = take_number();
	const uint8_t *end = in + size;
	struct part whole, code;
	begin(&whole), begin(&code);
	struct function f = {.code = code.to, .locals = parameters};
	uint64_t groups = take_number();
	const uint8_t *declared = in;
	for (uint64_t i = 0; i < groups; i++)
		f.locals += take_number(), take(1);
	size_t declared_bytes = in - declared;
	while (in < end)
		lower_instruction(&f);

	put_number(whole.to, groups + f.added);
	fwrite(declared, 1, declared_bytes, whole.to);
	for (size_t i = 0; i < f.added; i++)
		putc(1, whole.to), putc(f.spares[i].type, whole.to);
	finish(&code, whole.to, false);
	finish(&whole, to, true);
}

static void lower_limits(FILE *to) {
	uint8_t flags = *take(1);
	if ((flags & ~HAS_MAXIMUM) != IS_WIDE)
		refuse("has a shared memory, or was not linked for 64-bit addresses");
	putc(flags & HAS_MAXIMUM, to);
	for (int i = 0; i <= (flags & HAS_MAXIMUM); i++)
		copy_number(to);
}

/* A segment begins with its kind and its place, which is a constant. The new one is signed, and is padded to five bytes. */
static void lower_place(FILE *to) {
	if (take_number() != 0)
		refuse("has data for threads or for a shared library");
	take(1);
	uint64_t place = take_number();
	take(1);
	if (place > UINT32_MAX)
		refuse("has over 4 GiB of static data");
	putc(0, to), putc(I32_CONST, to);
	for (int shift = 0; shift < 35; shift += 7)
		putc(((int32_t)place >> shift & 0x7f) | (shift < 28) << 7, to);
	putc(0x0b, to);
}

static void lower_section(FILE *to, int kind, const uint8_t *end) {
	static uint64_t *parameters_of_type, *parameters_of_function;
	const uint8_t *start = in;
	uint64_t count = take_number();
	if (kind == TYPES) {
		parameters_of_type = calloc(count, sizeof(uint64_t));
		for (uint64_t i = 0; i < count; i++)
			take(1), take(parameters_of_type[i] = take_number()), take(take_number());
	} else if (kind == FUNCTIONS) {
		parameters_of_function = calloc(count, sizeof(uint64_t));
		for (uint64_t i = 0; i < count; i++)
			parameters_of_function[i] = parameters_of_type[take_number()];
	}
	if (kind != TABLES && kind != MEMORIES && kind != ELEMENTS && kind != CODE && kind != DATA) {
		take(end - in);
		return put_since(to, start);
	}
	put_number(to, count);
	for (uint64_t i = 0; i < count; i++) {
		switch (kind) {
		case TABLES: putc(*take(1), to), lower_limits(to); break;
		case MEMORIES: lower_limits(to); break;
		case CODE: lower_function(to, parameters_of_function[i]); break;
		case DATA: lower_place(to), put_since(to, take(copy_number(to))); break;
		case ELEMENTS:
			lower_place(to);
			for (uint64_t functions = copy_number(to); functions > 0; functions--)
				copy_number(to);
		}
	}
}

int main(void) {
	struct part module;
	begin(&module);
	for (int byte; (byte = getchar()) != EOF;)
		putc(byte, module.to);
	fclose(module.to);
	in = (uint8_t *)module.bytes, end_of_module = in + module.size;

	put_since(stdout, take(8));
	while (in < end_of_module) {
		int kind = *take(1);
		uint64_t size = take_number();
		const uint8_t *start = take(size);
		/* Of the custom sections only the functions' names still hold, since the others tell of places in the code. */
		if (kind == CUSTOM && (size < 5 || memcmp(start, "\4name", 5) != 0))
			continue;
		struct part section;
		begin(&section);
		in = start;
		lower_section(section.to, kind, start + size);
		putchar(kind);
		finish(&section, stdout, true);
	}
	return fclose(stdout) != 0;
}
