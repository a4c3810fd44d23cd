// Typing that waits on this device for an account that no tab is using.
import { useEffect, useState } from "preact/hooks";
import { accounts, switchTo } from "../account/accounts";
import { addressesWithDatabases, openDatabase } from "../account/device-database";
import { DeviceStore } from "../account/device-store";
import { Tabs } from "../account/tabs";
import { KeptFile } from "../files/kept-files";
import { copyText } from "../ui/toasts";
import { navigate } from "./route";

const CHECK_MS = 2000;

async function hasLeftTyping(address: string): Promise<boolean> {
  const db = await openDatabase(address);
  try {
    const kept = await Promise.all([
      db.count("unsaved"),
      db.count("refused"),
      KeptFile.hasAny(address),
    ]);
    return kept.some(Boolean) && (await Tabs.living(db.name)).length === 0;
  } finally {
    db.close();
  }
}

function useAddressesWithLeftTyping(except: string | undefined): string[] {
  const [addresses, setAddresses] = useState<string[]>([]);
  useEffect(() => {
    const look = async () => {
      const others = (await addressesWithDatabases()).filter((address) => address !== except);
      const left = await Promise.all(others.map(hasLeftTyping));
      setAddresses(others.filter((_, i) => left[i]));
    };
    // Storage that cannot be read now is asked again.
    const check = () => void look().catch(() => undefined);
    const timer = setInterval(check, CHECK_MS);
    check();
    return () => clearInterval(timer);
  }, [except]);
  return addresses;
}

export function LeftTyping({ except }: { except?: string }) {
  const stranded = DeviceStore.stranded.value;
  const onDisk = useAddressesWithLeftTyping(except).filter((address) => !stranded.has(address));
  return (
    <>
      {[...stranded].map(([address, store]) => (
        <div key={address} class="notice danger left-typing late">
          <b>Typing by {address} is only in this tab.</b> Keep the tab open, and{" "}
          <WayBack address={address} /> here to send it.
          <button type="button" class="button" onClick={() => copyText(store.text())}>
            Copy text
          </button>
        </div>
      ))}
      {onDisk.map((address) => (
        <div key={address} class="notice warning left-typing">
          <b>Typing by {address} is waiting on this device.</b> It may not be saved until you{" "}
          <WayBack address={address} />.
        </div>
      ))}
    </>
  );
}

function WayBack({ address }: { address: string }) {
  if (!accounts.value.some((account) => account.address === address))
    return <>sign in to that account</>;
  const use = () => {
    navigate({});
    switchTo(address);
  };
  return (
    <button type="button" class="link" onClick={use}>
      switch to that account
    </button>
  );
}
