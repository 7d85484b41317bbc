//go:build cgo

// A kernel is suspended as a Java thread is: the host takes away the page that it
// polls, and the thread sleeps in the fault's handler until the page is back.
// A poll that could call the host would cost every loop its floats' registers.
//
// The fault comes from the kernel's own code, which holds no lock. So the handler
// may take one, which in general a handler may not.

#include "wasmtime_glue.h"

#ifdef _WIN32
#include <windows.h>

static SRWLOCK mutex = SRWLOCK_INIT;
static CONDITION_VARIABLE resumed = CONDITION_VARIABLE_INIT;
static void lock(void) { AcquireSRWLockExclusive(&mutex); }
static void unlock(void) { ReleaseSRWLockExclusive(&mutex); }
static void doze(void) { SleepConditionVariableSRW(&resumed, &mutex, INFINITE, 0); }
static void wake_all(void) { WakeAllConditionVariable(&resumed); }
#else
#include <pthread.h>
#include <signal.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t resumed = PTHREAD_COND_INITIALIZER;
static void lock(void) { pthread_mutex_lock(&mutex); }
static void unlock(void) { pthread_mutex_unlock(&mutex); }
static void doze(void) { pthread_cond_wait(&resumed, &mutex); }
static void wake_all(void) { pthread_cond_broadcast(&resumed); }
#endif

void tidepool_set_suspended(bool *suspended, bool value) {
  lock();
  *suspended = value;
  wake_all();
  unlock();
}

// sit_out reports whether a fault was a poll's, which can now be tried again.
static bool sit_out(void *address) {
  machine *m = tidepool_running;
  if (!m || address != stop_word(m)) return false;
  lock();
  while (*m->suspended) doze();
  unlock();
  return true;
}

#ifdef _WIN32
static LONG CALLBACK on_fault(EXCEPTION_POINTERS *fault) {
  EXCEPTION_RECORD *record = fault->ExceptionRecord;
  bool ours = record->ExceptionCode == EXCEPTION_ACCESS_VIOLATION && sit_out((void *)record->ExceptionInformation[1]);
  return ours ? EXCEPTION_CONTINUE_EXECUTION : EXCEPTION_CONTINUE_SEARCH;
}

void tidepool_catch_polls(void) { AddVectoredExceptionHandler(1, on_fault); }
#else
static struct sigaction next_segv, next_bus; // wasmtime's, or else Go's

static void on_fault(int signal, siginfo_t *info, void *context) {
  if (!sit_out(info->si_addr)) (signal == SIGSEGV ? next_segv : next_bus).sa_sigaction(signal, info, context);
}

static void come_before(int signal, struct sigaction *next) {
  sigaction(signal, NULL, next);
  struct sigaction ours = *next;
  ours.sa_sigaction = on_fault;
  sigaction(signal, &ours, NULL);
}

void tidepool_catch_polls(void) {
  come_before(SIGSEGV, &next_segv);
  come_before(SIGBUS, &next_bus); // which macOS sends for a protected page
}
#endif
