# shellcheck shell=bash disable=SC2154
# Builds WASI's C library with Linux's types, and with the kit's src in it. The script `libraries` runs this in an empty folder.
download wasi-libc
tar -xf wasi-libc_*.orig.tar.* --strip-components 1
headers=libc-bottom-half/headers/public musl=libc-top-half/musl

# The library insists on 32 bits only for its calls to the sandbox, which src/wasi.c takes over.
edit '/_Static_assert/d; s/__wasm32__/__wasm__/' $headers/wasi/api.h
edit 's/long long/long/' $headers/__typedef_{blkcnt,clock,dev,ino,nlink,off,suseconds,time}_t.h $musl/arch/wasm32/bits/alltypes.h.in
edit 's/(int|INT)(16|32)_/\164_/' $musl/arch/wasm32/bits/stdint.h
edit 's/#ifdef __wasilibc\w*/#if 1/; /FAST(16|32)/ s/"h?(.)"/"l\1"/' $musl/include/inttypes.h
edit 's/ thread_local/ _Thread_local/' $headers/__errno.h # which C++98 knows too
edit '/math_errhandling/ s/2/1/' $musl/include/math.h

# Linux reads 0 from "0xg", keeps the sign of "-nan", takes fewer letters than %5c asks for, and finds no error in a word that is no number.
edit '/else shlim/d; /val\[c\] >= base/,/}/ {/errno/d}' $musl/src/internal/intscan.c
edit '/EINVAL/d; s/return NAN/return copysign(NAN, sign)/' $musl/src/internal/floatscan.c
edit '/shcnt\(f\) != width/d' $musl/src/stdio/vfscanf.c

# wrap gives the library's version of some functions the prefix __library_, in the objects that match a pattern. The kit's version
# then has the plain name. Unlike the linker's --wrap, this leaves alone a model's own function of that name.
wrap() {
  local name
  for name in "${@:2}"; do echo "\$(filter $1,\$(LIBC_OBJS) \$(MUSL_PRINTSCAN_LONG_DOUBLE_OBJS)): CFLAGS += -D$name=__library_$name"; done >>Makefile
}
edit 's/#old/QUOTED(old)/; $a #define QUOTED(name) #name' $musl/src/include/features.h # so that an alias follows the new name
wrap %/__wasilibc_real.o __wasi_{{args,environ}{,_sizes}_get,fd_{,p}{read,write},fd_readdir,fd_prestat_get,path_readlink,poll_oneoff}
wrap %/sbrk.o sbrk
wrap %/getopt_long.o getopt{,_long,_long_only}
wrap %/strftime.o strftime{,_l}
wrap %/wcsftime.o wcsftime{,_l}
for name in vfprintf vfwprintf vfscanf; do wrap "%/$name.o %/$name.long-double.o" $name; done

while read -r function takes may_not_vanish; do
  for kind in double: float:f "long double:l"; do
    type=${kind%:*} name=$function${kind#*:} objects="\$(OBJDIR)/$musl/src/math/%"
    [[ $function != sqrt ]] || objects="%/math-builtins.o %/sqrtl.o" # Elsewhere the library's sqrt is one instruction.
    wrap "$objects" "$name"
    while read -r file; do
      printf '\n#include "%s"\nCHECKED(%s, %s, %s, %s)\n' "$kit/src/maths.h" "$type" "$name" "$takes" "$may_not_vanish" >>"$file"
    done < <(grep -l "^$type $name(" {$musl/src,libc-bottom-half/sources}/math/*.c)
  done
done <"$kit/src/maths.list"

lib=$built/lib/wasm64-wasi
flags=(-O2 -DNDEBUG -ffile-prefix-map="$PWD"=.)
for goal in include_dirs startup_files libc; do
  make -s -j"$(nproc)" CC="${clang[0]}" AR=llvm-ar-19 SYSROOT="$built" {TARGET,MULTIARCH}_TRIPLE=wasm64-wasi \
    EXTRA_CFLAGS="${flags[*]} -w -nostdlibinc -Da_cas_p=__sync_val_compare_and_swap" $goal
  touch $goal # or make would copy the headers again, and then compile everything again
done

cp -r "$kit/include" "$built/include/wasm64-wasi" # which is searched first
own=("${clang[@]}" "${flags[@]}" "--sysroot=$built" "${emulated[@]}" -Wall -Werror -fno-builtin -fno-delete-null-pointer-checks -c)
mkdir own && cd own || exit
"${own[@]}" "$kit"/src/*.c
"${own[@]}" "$kit/src/scanning.c" '-DSCANNED=long double' -o scanning-long-double.o
mv files.o memory.o scanning{,-long-double}.o "$lib" # which every model gets
llvm-ar-19 d "$lib/libc.a" {getopt,strptime,qsort,vsprintf,rand,rand_r,random,lcong48}.o
llvm-ar-19 qL "$lib/libc.a" ./*.o "$lib"/libwasi-emulated-{getpid,process-clocks,signal}.a
for name in m rt pthread dl util; do llvm-ar-19 qc "$lib/lib$name.a"; done # which makefiles ask for

# clang runs any wasm-opt that it finds, which would change a kernel's hash. cc has it find this one.
mkdir "$built/bin"
ln -s /bin/true "$built/bin/wasm-opt"
"${clang[0]}" -O2 -Wall -Werror "$kit/tools/lower.c" -o "$built/bin/lower"
