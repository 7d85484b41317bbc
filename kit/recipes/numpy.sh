# shellcheck shell=bash disable=SC2154
# Builds Python with numpy linked into it, as python.wasm, and gathers their library in lib. docs/numpy.md says how to use them.
download python3.11
download numpy
python=$PWD/python numpy=$PWD/numpy
dpkg-source -x python3.11_*.dsc "$python"
dpkg-source -x numpy_*.dsc "$numpy"

cd "$python" || exit
edit '/^class BuiltinImporter/,/is_builtin/ s/if path is not None/if False/' Lib/importlib/_bootstrap.py # so that a package may have built-in modules
CONFIG_SITE=Tools/wasm/config.site-wasm32-wasi ./configure --host=wasm64-unknown-wasi "--build=$(./config.guess)" \
  --with-build-python=/usr/bin/python3 --prefix=/in --disable-test-modules --disable-ipv6 --with-pkg-config=no \
  CC="$kit/cc" AR=llvm-ar-19 OPT="-DNDEBUG -O2 -fwrapv -w -Wno-int-conversion -ffile-prefix-map=$work=."
make -j"$(nproc)" python.wasm pybuilddir.txt

cd "$numpy/numpy/core" || exit
edit 's/__EMSCRIPTEN__/__wasm__/' include/numpy/npy_cpu.h
# numpy reads and writes an open file through a copy of its descriptor, which WASI cannot make.
edit 's/PyObject_CallMethod\(os, "dup", "i", fd\)/PyLong_FromLong(fd)/; s/ fdopen\(/ borrow_file(/; 1i #include <stdio.h>\nFILE *borrow_file(int, const char *);' \
  include/numpy/npy_3kcompat.h
# The random distributions are compiled twice, and here both copies end up in one program.
grep -o 'random_\w*(' ../random/src/distributions/distributions.c | sed 's/\(.*\)(/#define \1 old_\1/' >renames
edit '/ifdef NP_RANDOM_LEGACY/ r renames' include/numpy/random/distributions.h
cd "$numpy" || exit
_PYTHON_HOST_PLATFORM=wasi-wasm64 _PYTHON_SYSCONFIGDATA_NAME=_sysconfigdata__wasi_wasm64-wasi \
  PYTHONPATH=$python/build/lib.wasi-wasm64-3.11 SETUPTOOLS_USE_DISTUTILS=stdlib \
  NPY_BLAS_ORDER='' NPY_LAPACK_ORDER='' NPY_DISABLE_SVML=1 CXX=$kit/c++ LDSHARED=$kit/recipes/numpy/archive RANLIB=true \
  CFLAGS="-I$python -I$python/Include -Drestrict=__restrict -D__NPY_PRIVATE_NO_SIGNAL" \
  /usr/bin/python3 setup.py build -j"$(nproc)" --disable-optimization

mkdir -p "$built/lib/python3.11/lib-dynload"
cd "$built" || exit
cp -r "$python"/Lib/* {"$python","$numpy"}/build/lib.*/* lib/python3.11
mapfile -t archives < <(find lib -name '*.so' ! -name '_umath_tests*' | sort)
printf '%s\n' "${archives[@]}" | sed -E 's|lib/python3.11/||; s|\..*||; s|/|.|g; s|.*\.(.*)|MODULE("&", \1)|' >"$work/modules.list"
"$kit/cc" -O2 -I"$python" -I"$python/Include" -I"$work" -c "$kit/recipes/numpy/main.c" -o "$work/main.o"
mapfile -t parts < <(find "$numpy"/build/temp.* "$python" -name '*.a' | sort)
"$kit/c++" -s -o python.wasm "$work/main.o" "${archives[@]}" "${parts[@]}" -lc-printscan-long-double
find lib \( -name '*.so' -o -name test -o -name tests -o -name idlelib -o -name __pycache__ \) -prune -exec rm -r {} +
# Python need not compare these with their sources, so a shard starts eight times as fast.
/usr/bin/python3 -m compileall -q --invalidation-mode unchecked-hash lib
