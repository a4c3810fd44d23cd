const THEME_KEY = "lattice.1.theme";

/** The chosen theme; without one, the system's. */
export function applyTheme(): void {
  document.documentElement.style.colorScheme = localStorage.getItem(THEME_KEY) ?? "";
}

export function isDark(): boolean {
  return (localStorage.getItem(THEME_KEY) ?? systemTheme()) === "dark";
}

/** Choosing what the system has goes back to following the system. */
export function toggleTheme(): void {
  const theme = isDark() ? "light" : "dark";
  if (theme === systemTheme()) localStorage.removeItem(THEME_KEY);
  else localStorage.setItem(THEME_KEY, theme);
  applyTheme();
}

function systemTheme(): string {
  return matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
}
