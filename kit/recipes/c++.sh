# shellcheck shell=bash disable=SC2154
# Builds GNU's C++ library, which is the one that g++ uses. The standard leaves much to the library, such as the numbers that
# a random distribution draws and the order of an unordered_map, so with any other a model would give other answers.
download gcc-12
tar -xOf gcc-12_*.orig.tar.* --wildcards '*/gcc-12*.tar.xz' |
  tar -xJ --strip-components 2 --wildcards '*/libstdc++-v3/'{config,libsupc++,src}/'*'

# The headers are this machine's, with the portable version of each one that depends on the system.
mkdir -p "$built/lib" objects
cp -r /usr/include/c++/12 "$built/include"
cp -r /usr/include/"$(uname -m)"-linux-gnu/c++/12/* "$built/include"
bits=$built/include/bits
cp config/{os,cpu,locale}/generic/*.h "$bits"
cp config/cpu/generic/opt/ext/opt_random.h "$built/include/ext"
cp config/cpu/generic/opt/bits/opt_random.h "$bits"
mv "$bits/c_locale.h" "$bits/c++locale.h"
# Only the code of std::filesystem reads this header. A kernel's files have no permissions, and none is a socket.
printf '#define DT_SOCK 255\nstatic int chmod(const char *, unsigned) { return 0; }\n' >"$bits/largefile-config.h"
cp "$bits/gthr-single.h" "$bits/gthr-default.h"
lacking='GTHREADS|PTHREAD|SEMAPHORE|FUTEX|LINUX|_TLS|THREAD_ATEXIT|SYMVER|NLS|LIBINTL|X86|FLOAT128|LFS|DEV_RANDOM|SDT|IOCTL|POLL|NPROC'
lacking+='|SYSINFO|SENDFILE|STATVFS|FCHMOD|SECURE_GETENV|C8RTOMB|HAVE_GETS|FENV|LINK_H|SCHED_YIELD|VERBOSE'
edit "/^# *define \w*($lacking)\w* 1/d" "$bits/c++config.h"

cp config/locale/generic/*.cc config/io/basic_file_stdio.cc config/os/generic/ctype_configure_char.cc src/c++11
for name in collate messages monetary numeric; do # which the library has twice, for its old strings and its new
  printf '#define _GLIBCXX_USE_CXX11_ABI 0\n#include "%s"\n' ${name}_members.cc >src/c++11/cow-$name.cc
done
# src/stops.c stands in for the unwinding of exceptions. The rest is for threads, debugging, or programs that were linked long ago.
rm -f libsupc++/{eh_{alloc,arm,call,personality,throw,tm},atexit_arm,vec,vterminate,vtv_stubs}.cc \
  src/*/{compatibility-*,math_stubs*,list-aux-2,list_associated*,parallel*,concept-inst,debug,futex,mutex,condition_variable,thread,cow-fs_*}.cc

mv src/c++98/{locale_init,localename}.cc src/c++11
compile() { # prints the compiler's arguments for each file in a folder
  local file
  for file in "$1"/*.cc; do [[ $file == *-aux.cc ]] || echo "-std=gnu++$2 -c $file -o objects/${file//\//-}.o"; done
}
{ compile src/c++98 98 && compile src/c++11 "11 -fchar8_t" && compile src/c++17 17 && compile src/c++20 20 && compile libsupc++ 17; } |
  xargs -L1 -P"$(nproc)" "${clang[@]}" "--sysroot=$("$kit/libraries" c)" "${emulated[@]}" -nostdinc++ -isystem "$built/include" \
    -isystem "$built/include/backward" -Ilibsupc++ -ffile-prefix-map="$PWD"=. -O2 -w -fsized-deallocation
llvm-ar-19 qc "$built/lib/libstdc++.a" objects/*.o
