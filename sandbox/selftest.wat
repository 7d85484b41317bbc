;; The known-answer test. It puts random and special operands through the
;; instructions on which processors and compilers have differed, and writes
;; every result to /out/a.
(module
  (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "clock_time_get" (func $clock (param i32 i64 i32) (result i32)))
  (import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
  (memory 8)
  (data (i32.const 16) "a")
  ;; Operands are at 512 to 1024: these as f64, then random bytes.
  (data (i32.const 512)
    "\00\00\00\00\00\00\00\00" "\00\00\00\00\00\00\00\80"  ;; 0, -0
    "\00\00\00\00\00\00\f0\7f" "\00\00\00\00\00\00\f0\ff"  ;; infinities
    "\01\00\80\7f\00\00\f0\7f" "\34\12\c0\ff\00\00\f8\ff"  ;; NaNs with payloads, also as f32
    "\01\00\00\00\00\00\00\00" "\00\00\80\7f\00\00\10\00"  ;; subnormal and least normal
    "\00\00\00\00\00\00\04\40" "\00\00\80\ff\00\00\f0\bf") ;; 2.5, about -1
  (global $next (mut i32) (i32.const 1024))

  (func $put (param v128)
    (v128.store (global.get $next) (local.get 0))
    (global.set $next (i32.add (global.get $next) (i32.const 16))))
  (func $put64 (param i64) (call $put (i64x2.splat (local.get 0))))
  (func $putFloat (param f64) (call $put64 (i64.reinterpret_f64 (local.get 0))))

  (func $floats (param $a f64) (param $b f64)
    (call $putFloat (f64.add (f64.mul (local.get $a) (local.get $b)) (local.get $a))) ;; must not be fused
    (call $putFloat (f64.copysign (f64.const 1) (f64.div (local.get $a) (local.get $b))))
    (call $putFloat (f64.neg (f64.sqrt (local.get $a))))
    (call $putFloat (f64.min (local.get $a) (local.get $b)))
    (call $putFloat (f64.nearest (f64.sub (local.get $a) (local.get $b))))
    (call $putFloat (f64.promote_f32 (f32.demote_f64 (local.get $a))))
    (call $put64 (i64.trunc_sat_f64_u (local.get $a))))

  (func $integers (param $a i64) (param $b i64)
    (local.set $b (i64.or (i64.shr_u (local.get $b) (i64.const 20)) (i64.const 1)))
    (call $put64 (i64.add (i64.rem_s (local.get $a) (local.get $b)) (i64.div_u (local.get $a) (local.get $b))))
    (call $put64 (i64.rotl (i64.mul (local.get $a) (local.get $b)) (i64.popcnt (local.get $a))))
    (call $putFloat (f64.convert_i64_u (local.get $a))))

  (func $vectors (param $a v128) (param $b v128)
    (call $put (f64x2.div (local.get $a) (local.get $b)))
    (call $put (f32x4.max (local.get $a) (local.get $b)))
    (call $put (f32x4.add (f64x2.mul (local.get $a) (local.get $b)) (local.get $b)))
    (call $put (f64x2.pmin (f64x2.sqrt (local.get $a)) (local.get $b)))
    (call $put (i32x4.trunc_sat_f32x4_u (local.get $a)))
    (call $put (i8x16.swizzle (local.get $a) (local.get $b)))
    (call $put (i16x8.q15mulr_sat_s (local.get $a) (local.get $b))))

  (func $descend (param $n i64) (result i64)
    (if (result i64) (i64.eqz (local.get $n))
      (then (i64.const 1))
      (else (i64.add (local.get $n) (i64.mul (i64.const 3) (call $descend (i64.sub (local.get $n) (i64.const 1))))))))

  (func (export "_start") (local $a i32) (local $b i32)
    (drop (call $random (i32.const 592) (i32.const 432)))
    (loop $rows
      (local.set $b (i32.const 0))
      (loop $columns
        (call $floats (f64.load offset=512 (local.get $a)) (f64.load offset=512 (local.get $b)))
        (call $integers (i64.load offset=512 (local.get $a)) (i64.load offset=512 (local.get $b)))
        (call $vectors (v128.load offset=512 (local.get $a)) (v128.load offset=512 (local.get $b)))
        (br_if $columns (i32.lt_u (local.tee $b (i32.add (local.get $b) (i32.const 8))) (i32.const 320))))
      (br_if $rows (i32.lt_u (local.tee $a (i32.add (local.get $a) (i32.const 8))) (i32.const 320))))

    (call $put64 (call $descend (i64.const 10000)))
    (call $put64 (i64.extend_i32_s (memory.grow (i32.const 8))))  ;; up to the limit
    (call $put64 (i64.extend_i32_s (memory.grow (i32.const 1))))  ;; past it
    (call $put64 (i64.load (i32.const 0xffff8)))                  ;; zero, though the last run wrote here
    (i64.store (i32.const 0xffff8) (i64.const -1))
    (drop (call $clock (i32.const 1) (i64.const 0) (i32.const 0)))
    (call $put64 (i64.load (i32.const 0)))

    (drop (call $open (i32.const 4) (i32.const 0) (i32.const 16) (i32.const 1) (i32.const 1)
      (i64.const 64) (i64.const 0) (i32.const 0) (i32.const 8)))
    (i32.store (i32.const 0) (i32.const 1024))
    (i32.store (i32.const 4) (i32.sub (global.get $next) (i32.const 1024)))
    (drop (call $write (i32.load (i32.const 8)) (i32.const 0) (i32.const 1) (i32.const 8)))))
